package actor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/knownbug"
)

func TestHost_Prepare_keepsARevertOfAnOldLanding(t *testing.T) {
	for issue, test := range map[string]struct {
		laterCommitCount int
		isThirdCopy      bool
	}{
		"a commit that is reapplied beyond the searched history lands again": {laterCommitCount: 64},
		"a third copy made by 5c1499f is not recognized":                     {isThirdCopy: true},
	} {
		r := newTestNode(t).createRepository()
		landCommit := func(source object.ID, data []byte) object.ID {
			return r.push(newLanding(model.StrategyRebase, source, data)).Results[0].Landings[0].New
		}
		base, baseData := newCommitOfFiles(object.ID{}, "a")
		r.pushAccepted(newMutation(baseData, model.RefUpdate{Name: mainBranch, New: base}))
		landCommit(newCommitOfFiles(base, "a", "b"))
		tip := landCommit(newCommitOfFiles(base, "a", "reverted"))
		for range 1 + test.laterCommitCount {
			tip = landCommit(newCommitOfFiles(tip, "a", "b"))
		}
		source, data := newCommitOfFiles(tip, "a", "b", "reverted")
		if test.isThirdCopy {
			// Its headers name the second and the first copy, which are on other branches.
			var builder gittest.PackBuilder
			first, _ := r.node.newCommit()
			second, _ := r.node.newCommit()
			source = builder.AddObject(object.TypeCommit, fmt.Appendf(nil,
				"tree %s\nparent %s\nauthor %s\ncommitter %[3]s\nlanded-from %s\nlanded-from %s\nlanded-tree %[1]s\n\nChange file\n",
				addTreeOfFiles(&builder, "a", "reverted"), base, "Test <test@example.com> 1700000000 +0000", second, first))
			data = builder.Encode()
		}
		newTip := landCommit(source, data)
		knownbug.ExpectFailure(t, issue, func(t require.TestingT) { require.Equal(t, tip, newTip) })
	}
}
