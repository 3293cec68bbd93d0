package placement

import (
	"os"
	"slices"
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

func TestFailureDetector_knownIssueKeepsManySilentNodesLive(t *testing.T) {
	const nodeCount, runningCount = 100, 50
	m, detector := createMap(nodeCount), newFailureDetector(1, time.Now(), testGracePeriod)
	reports := createReports(m.Nodes[:runningCount])
	for _, elapsed := range []time.Duration{0, 2 * testReportTimeout} {
		m = runDetector(detector, m, reports, elapsed)
	}
	liveNodes := slices.DeleteFunc(slices.Clone(m.Nodes), func(node plan.Node) bool { return node.Liveness != plan.Live })
	knownbug.ExpectFailure(t, "over 32 silent nodes without replicas stay live after the report timeout", func(t require.TestingT) {
		require.Equal(t, runningCount, len(liveNodes))
	})
}

func TestFailureDetector_knownIssueEvictsNeitherOfTwoDamagedNodesOfAShard(t *testing.T) {
	require.Equal(t, []int{0}, listEvicted(createDisjointMap(6), 0))
	evicted := listEvicted(createDisjointMap(6), 0, 1)
	knownbug.ExpectFailure(t, "unwritable disks on two nodes of a shard are not routed around", func(t require.TestingT) { require.NotEmpty(t, evicted) })
}

// The records are the only proof that this disk is newer than a ban.
func TestDirectory_knownIssueLosesItsRecoveriesIfBothFilesAreDamaged(t *testing.T) {
	path := t.TempDir()
	d := openTestDirectory(t, path, 1)
	d.addRecoveries(recoveryRecords{{ID: "first"}})
	require.NoError(t, d.saveMap())
	for _, damaged := range []string{d.getCachePath(), d.getRecoveriesPath()} {
		require.NoError(t, os.Truncate(damaged, 20))
	}
	ids := openTestDirectory(t, path, 1).getRecoveries().ids
	knownbug.ExpectFailure(t, "a node whose two recovery files are damaged is banned", func(t require.TestingT) { require.Equal(t, []string{"first"}, ids) })
}
