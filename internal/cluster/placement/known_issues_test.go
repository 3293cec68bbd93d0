package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
)

// The peer has kept running behind a partition, and heartbeats have extended its lease.
func TestService_ConfirmKeys_failsInAMinorityThatKeptItsLease(t *testing.T) {
	t.Parallel()
	minority := startWithoutSystemShard(t, 5)
	minority[1].renewKeyLease(time.Now().Add(time.Hour))
	err := confirmKeysAfterExchange(t, minority[0], minority[1])
	knownbug.ExpectFailure(t, "partitioned nodes accept a rotated key", func(t require.TestingT) { require.Error(t, err) })
}

// The remaining three of six nodes can be the majority of a data shard.
func TestService_ConfirmKeys_succeedsInHalfOfTheNodesWithoutTheSystemShard(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	half := startWithoutSystemShard(t, 2*plan.ReplicationFactor)
	err := confirmKeysAfterExchange(t, half[0], half[1])
	knownbug.ExpectFailure(t, "half of the nodes answer 503 without a placement leader", func(t require.TestingT) { require.NoError(t, err) })
	require.ErrorContains(t, err, "reaches too few other nodes")
}
