package product

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/shard/catalog"
	"gitfleet/test/testcluster"
)

// The records of the two requests are in different shards, so the second one is no conflict.
func TestDeleteNamespace_runsItsOwnJobWithTheKeyOfAnotherNamespace(t *testing.T) {
	f := startFixture(t)
	for _, namespace := range []string{"alpha", "beta"} {
		var group errgroup.Group
		group.SetLimit(64)
		for index := range api.MaxPageSize + 1 {
			group.Go(func() error {
				_, err := f.admin.CreateRepository(t.Context(), api.CreateRequest{Name: fmt.Sprint(namespace, "/app", index)})
				return err
			})
		}
		require.NoError(t, group.Wait())
		deletedCount, err := f.admin.DeleteNamespace(client.WithIdempotencyKey(t.Context(), "cleanup"), namespace, nil)
		require.NoError(t, err)
		require.Equal(t, api.MaxPageSize+1, deletedCount)
		usage := decodeJSON[api.NamespaceUsage](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/namespaces/"+namespace, nil))
		require.Zero(t, usage.Live.RepoCount, namespace)
	}
}

func TestDeleteNamespace_endsTheRestoreWindowsWithPurge(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2, NodeFlags: []string{"--restore-window=1h"}})
	node := f.Nodes[0]
	const holderCount = catalog.DeletionPageSize + 2
	node.Call("POST", "/v1/repos", api.CreateRequest{Name: "team/reused", DenyForcePush: true}, nil)
	for range holderCount {
		node.DeleteRepository("team/reused")
		node.CreateRepository("team/reused")
	}
	for _, name := range []string{"team/deleted", "team2/deleted"} {
		node.CreateRepository(name)
		node.DeleteRepository(name)
	}
	deleteNamespace := func(options client.NamespaceDeletionOptions) api.NamespaceDeletion {
		deletion, err := f.admin.DeleteNamespaceWithOptions(t.Context(), "team", options)
		require.NoError(t, err)
		return deletion
	}
	require.Equal(t, api.NamespaceDeletion{DeletedCount: holderCount + 1, SkippedCount: 1}, deleteNamespace(client.NamespaceDeletionOptions{Purge: true}))
	f.requireStatus(404, f.AdminToken, "POST", "/v1/repos/team/deleted/restore", api.RestoreRequest{})
	require.Equal(t, api.NamespaceDeletion{}, deleteNamespace(client.NamespaceDeletionOptions{Force: true}))
	require.Equal(t, api.NamespaceDeletion{DeletedCount: 1}, deleteNamespace(client.NamespaceDeletionOptions{Purge: true, Force: true}))
	f.requireStatus(404, f.AdminToken, "POST", "/v1/repos/team/reused/restore", api.RestoreRequest{})
	f.requireStatus(200, f.AdminToken, "POST", "/v1/repos/team2/deleted/restore", api.RestoreRequest{})
}
