package placement

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestService_DiscoverMap_givesTheMapToAnEmptySeed(t *testing.T) {
	t.Parallel()
	member, seed := startSystemShard(t)[0], startService(t, "seed")
	require.Eventually(t, seed.hasSynced.Load, time.Minute, time.Millisecond)
	for caller, callee := range map[*Service]*Service{member: seed, seed: member} { // A dial can time out on a busy machine.
		require.NoError(t, retryTransientErrors(newTestContext(t, time.Minute), func(ctx context.Context) error {
			_, err := describeMethod.Call(ctx, caller.Network.Seed(callee.Identity.Address), &empty{})
			return err
		}))
	}
	require.Empty(t, seed.getMap().ClusterID)
	require.NoError(t, member.fetchMap(t.Context(), member.Network.Seed(seed.Identity.Address)))
	require.Equal(t, member.getMap().ClusterID, seed.getMap().ClusterID)
}
