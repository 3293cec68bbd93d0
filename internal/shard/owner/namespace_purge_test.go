package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
)

func TestFindRestorableTarget_sparesTheWindowOfARepositoryThatANamespacePurgeListed(t *testing.T) {
	t.Parallel()
	owner, _, target, _ := startWithStoredRepository(t)
	_, err := owner.waitForLeader(1).Propose(&catalog.Command{Delete: &target.ID, RestoreWindow: 3_600_000})
	require.NoError(t, err)
	endsWindow := func(target shardapi.Target) bool {
		return queryCatalog(t, owner.waitForLeader(1), func(c *catalog.Catalog) bool {
			return kernel.FindRestorableTarget(c, &shardapi.ChangeCall{Target: target}) != nil
		})
	}
	require.True(t, endsWindow(shardapi.Target{Name: target.Name}))
	require.False(t, endsWindow(shardapi.Target{Name: target.Name, ID: target.ID}))
}
