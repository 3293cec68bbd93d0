package test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
)

func TestContent_refusesExponentiallyManyDirectories(t *testing.T) {
	cluster := startSingleWorkerCluster(t)
	remote, _ := cluster.createRepository(t, "content/nested", func(builder *gittest.PackBuilder) object.ID {
		tree := builder.AddObject(object.TypeTree, nil)
		for range 40 {
			entries := object.AppendTreeEntry(nil, object.ModeTree, []byte("a"), tree)
			tree = builder.AddObject(object.TypeTree, object.AppendTreeEntry(entries, object.ModeTree, []byte("b"), tree))
		}
		return addCommitOfTree(builder, tree, "Add")
	})
	response := cluster.Nodes[0].Send(http.MethodGet, "/v1/repos/"+remote.Name+"/tree?recursive=true", nil)
	require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode, "%s", response.Body)
}
