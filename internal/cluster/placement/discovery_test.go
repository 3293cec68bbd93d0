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
	require.NoError(t, retryTransientErrors(newTestContext(t, time.Minute), func(ctx context.Context) error { // A dial can time out on a busy machine.
		return member.fetchMap(ctx, member.Network.Seed(seed.Identity.Address))
	}))
	require.Equal(t, member.getMap().ClusterID, seed.getMap().ClusterID)
}
