package product

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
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
