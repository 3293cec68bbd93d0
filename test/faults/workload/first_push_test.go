package workload

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/test/faults/history"
)

func TestFirstPushRace_findDefect(t *testing.T) {
	race := firstPushRace{pushes: []firstPush{
		{branch: "master", operation: history.Operation{Outcome: history.OK, Start: 1, End: 3}},
		{branch: "trunk", operation: history.Operation{Outcome: history.Unknown, Start: 2, End: 3}},
		{branch: "develop", operation: history.Operation{Outcome: history.Failed, Start: 2, End: 3}},
		{branch: "main", operation: history.Operation{Outcome: history.OK, Start: 4, End: 5}},
	}}
	commit, err := object.SHA1.ComputeID(object.TypeCommit, nil)
	require.NoError(t, err)
	for index := range race.pushes {
		race.pushes[index].commit = commit
	}
	for _, test := range []struct {
		branches                              []string
		defaultBranch, format, expectedDefect string
	}{
		{[]string{"master", "main"}, "master", "sha1", "^$"},
		{[]string{"master", "trunk", "main"}, "trunk", "sha1", "^$"},
		{[]string{"master", "main"}, "trunk", "sha1", "is not among the refs"},
		{[]string{"master", "main"}, "main", "sha1", "acknowledged before"},
		{[]string{"master", "main"}, "master", "sha256", "has the format"},
		{[]string{"master", "develop", "main"}, "master", "sha1", "branch develop is at"},
		{nil, "main", "sha1", "is missing"},
	} {
		tips := map[string]string{}
		for _, branch := range test.branches {
			tips[protocol.BranchPrefix+branch] = commit.String()
		}
		require.Regexp(t, test.expectedDefect, race.findDefect(tips, &api.Repository{DefaultBranch: test.defaultBranch, ObjectFormat: test.format}))
	}

	tips := map[string]string{"refs/heads/master": commit.String(), "refs/heads/main": commit.String()}
	described, rejected := &api.Repository{DefaultBranch: "master", ObjectFormat: "sha1"}, &race.pushes[2]
	rejected.operation.Error = "push rejected: map[refs/heads/develop:unpacker error]"
	require.Contains(t, race.findDefect(tips, described), "no other format was adopted")
	rejected.format = object.SHA256
	require.Empty(t, race.findDefect(tips, described))
}
