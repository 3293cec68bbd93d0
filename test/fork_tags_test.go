package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestFork_keepsOnlyTagsOfItsHistory(t *testing.T) {
	t.Parallel()
	node := testcluster.Start(t, testcluster.Options{}).Nodes[0]
	node.CreateRepository("team/parent")
	source := testcluster.NewWorkTree(t)
	release := source.CommitFile("file", []byte("release"))
	source.RunGit("tag", "--annotate", "--message=release", "v1")
	source.RunGit("tag", "light")
	source.RunGit("tag", "--annotate", "--message=removed", "removed")
	task := source.CommitFile("file", []byte("task"))
	source.CommitFile("file", []byte("solution"))
	source.RunGit("tag", "--annotate", "--message=solution", "v2")
	source.RunGit("push", node.GetRemote("team/parent"), "main", "--tags")
	source.RunGit("push", node.GetRemote("team/parent"), ":refs/tags/removed")

	node.Call(http.MethodPost, "/v1/repos/team/parent/forks", api.ForkRequest{Name: "team/tags", Commit: task, KeepTags: true}, nil)
	node.Call(http.MethodPost, "/v1/repos/team/tags/forks", api.ForkRequest{Name: "team/nested", Ref: "main", KeepTags: true}, nil)
	node.Call(http.MethodPost, "/v1/repos/team/tags/forks", api.ForkRequest{Name: "team/no-tags", Ref: "main"}, nil)
	node.ForkRepository("team/tags", "team/whole")
	source.RunGit("tag", "--annotate", "--message=later", "later", release)
	source.RunGit("push", node.GetRemote("team/parent"), "later")
	node.DeleteRepository("team/parent")

	canFetch := func(name, tag string) bool {
		_, err := testcluster.NewWorkTree(t).TryGit("fetch", node.GetRemote(name), source.RunGit("rev-parse", tag))
		return err == nil
	}
	for _, name := range []string{"team/tags", "team/nested", "team/whole"} {
		clone := requireCompleteClone(t, node.GetRemote(name), task)
		require.Equal(t, "light\nv1", clone.RunGit("tag"))
		require.Equal(t, "v1-1-g"+task[:7], clone.RunGit("describe"))
		for tag, expected := range map[string]bool{"v1": true, "v2": false, "removed": false, "later": false} {
			require.Equal(t, expected, canFetch(name, tag), "tag %s in %s", tag, name)
		}
	}
	require.Empty(t, requireCompleteClone(t, node.GetRemote("team/no-tags"), task).RunGit("tag"))
	require.False(t, canFetch("team/no-tags", "v1"))
}
