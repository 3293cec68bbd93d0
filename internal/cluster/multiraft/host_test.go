package multiraft

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

const testCheckpointBytes = 64 << 10

func startTestCluster(t *testing.T, nodeCount model.NodeID) *testCluster {
	t.Parallel()
	c := startCluster(t, nodeCount, 1, testCheckpointBytes)
	c.proposeEntry([]byte("first"))
	return c
}

// truncateLogs commits entries until every running node has dropped those it held before.
func (c *testCluster) truncateLogs() {
	index := c.proposeEntry([]byte("truncated"))
	for range 20 {
		c.proposeEntry(make([]byte, testCheckpointBytes/4))
	}
	for _, host := range c.hosts {
		c.waitUntil(func() bool {
			group := host.GetGroup(testShard)
			isApplied := group.GetStatus().Applied >= index
			_, err := group.ReadEntry(index)
			return isApplied && status.GetCode(err) == status.Unavailable
		})
	}
}

func TestGroup_servesOnlyOnLeader(t *testing.T) {
	c := startTestCluster(t, 3)
	c.requireCompleteState(1)
	index := c.proposeEntry([]byte("entry"))
	leader, term := c.waitForLeader(testShard)
	_, err := leader.Propose(term+1, []byte("other term"))
	require.Equal(t, status.NotLeader, status.GetCode(err))
	_, err = leader.Propose(term, make([]byte, MaxEntryBytes+1))
	require.Equal(t, status.LimitExceeded, status.GetCode(err))

	follower := c.hosts[2].GetGroup(testShard)
	c.waitUntil(func() bool { return follower.GetStatus().Applied == index })
	data, err := follower.ReadEntry(index)
	require.NoError(t, err)
	require.Equal(t, "entry", string(data))
	_, err = follower.Propose(term, []byte("not forwarded"))
	require.Equal(t, status.NotLeader, status.GetCode(err))
	_, err = follower.ConfirmLeadership(t.Context())
	require.EqualValues(t, 1, status.Convert(err).Leader)

	require.NoError(t, follower.Checkpoint(t.Context()))
	expected := checksumState{Position{Index: index, Term: term, Voters: []model.NodeID{1, 2, 3}}, c.checksum}
	require.Equal(t, expected, c.loadCheckpoint(replicaKey{2, testShard}))
}

func TestHost_failsOverAndReportsLiveness(t *testing.T) {
	prerequisite.SkipIfShort(t)
	c := startTestCluster(t, 3)
	c.requireCompleteState(1)
	hasLiveness := func(expected bool) func() bool {
		return func() bool { isLive, _ := c.liveness.Load(model.NodeID(1)); return isLive == expected }
	}
	c.stopNode(1)
	c.proposeEntry([]byte("second"))
	c.waitUntil(hasLiveness(false))
	c.startNode(1)
	c.waitUntil(hasLiveness(true))
	c.requireCompleteState(1)
}

func TestHost_restartsAllNodes(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for name, nodeCount := range map[string]model.NodeID{"one voter": 1, "two voters": 2, "three voters": 3} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, nodeCount)
			for range 2 {
				for _, node := range c.networks.Replicas {
					c.stopNode(node)
				}
				for _, node := range c.networks.Replicas {
					require.Equal(t, []model.ShardID{testShard}, c.startNode(node).ListGroups())
				}
				c.truncateLogs()
			}
		})
	}
}

func TestHost_recoversLostData(t *testing.T) {
	prerequisite.SkipIfShort(t)
	loseLog := func(c *testCluster) { delete(c.directories, 3) }
	loseState := func(c *testCluster) { c.checkpoints.Delete(replicaKey{3, testShard}) }
	for name, loseData := range map[string]func(*testCluster){
		"log":               loseLog,
		"state":             loseState,
		"disk":              func(c *testCluster) { loseLog(c); loseState(c) },
		"truncated entries": (*testCluster).truncateLogs,
	} {
		t.Run(name, func(t *testing.T) {
			c := startTestCluster(t, 3)
			c.truncateLogs()
			c.stopNode(3)
			loseData(c)
			require.NoError(t, c.startNode(3).Join(testShard))
			c.requireCompleteState(3)
		})
	}
}

func TestGroup_ReadEntry_rebuildsReplicaAfterCorruption(t *testing.T) {
	prerequisite.SkipIfShort(t)
	c := startTestCluster(t, 3)
	c.requireCompleteState(1)
	index := c.proposeEntry([]byte("intact"))
	require.NoError(t, c.hosts[1].waitForSync(t.Context()))
	paths, err := filepath.Glob(filepath.Join(c.directories[1], "*.wal"))
	require.NoError(t, err)
	file, err := os.OpenFile(paths[0], os.O_RDWR, 0)
	require.NoError(t, err)
	defer file.Close()
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("broken"), int64(bytes.Index(content, []byte("intact"))))
	require.NoError(t, err)

	_, err = c.hosts[1].GetGroup(testShard).ReadEntry(index)
	require.ErrorContains(t, err, "corrupt")
	c.waitUntil(func() bool { return c.loadCheckpoint(replicaKey{1, testShard}).position.Index >= index })
	c.requireCompleteState(1)
}

func TestGroup_replacesDeadVoterAndReusesItsID(t *testing.T) {
	prerequisite.SkipIfShort(t)
	c := startTestCluster(t, 3)
	replaceVoter := func(removed, added model.NodeID) {
		leader, _ := c.waitForLeader(testShard)
		require.NoError(t, leader.AddLearner(t.Context(), added))
		require.Equal(t, status.Unavailable, status.GetCode(leader.Promote(t.Context(), added)))
		require.NoError(t, c.hosts[added].Join(testShard))
		c.waitUntil(func() bool { return leader.Promote(t.Context(), added) == nil })
		require.NoError(t, leader.RemoveReplica(t.Context(), removed))
		c.requireCompleteState(added)
	}
	c.stopNode(3)
	c.startNode(4)
	replaceVoter(3, 4)

	require.NoError(t, c.startNode(3).Remove(testShard))
	c.stopNode(3)
	require.Empty(t, c.startNode(3).ListGroups())
	replaceVoter(1, 3)
	require.Equal(t, []model.NodeID{2, 3, 4}, c.hosts[3].GetGroup(testShard).GetStatus().Voters)
}

func TestHost_LeadershipTransfer_movesLeadership(t *testing.T) {
	c := startTestCluster(t, 3)
	c.requireCompleteState(1)
	c.hosts[1].TransferLeaderships(t.Context())
	require.Contains(t, []model.NodeID{2, 3}, c.hosts[1].GetGroup(testShard).GetStatus().Leader)
}

func TestHost_ForceRecover_proceedsWithoutMissingVoters(t *testing.T) {
	prerequisite.SkipIfShort(t)
	c := startTestCluster(t, 3)
	c.stopNode(3)
	c.stopNode(2)
	require.True(t, c.startNode(2).GetGroup(testShard).GetStatus().Recovering)
	require.NoError(t, c.hosts[2].ForceRecover(testShard))
	c.requireCompleteState(2)
	survivor := c.hosts[1].GetGroup(testShard)
	current := survivor.GetStatus()
	require.ElementsMatch(t, []model.NodeID{1, 2, 3}, append(current.Learners, current.Voters...))

	c.stopNode(2)
	c.waitUntil(func() bool { return survivor.GetStatus().Leader == 0 })
	require.NoError(t, c.hosts[1].ForceRecover(testShard))
	c.proposeEntry([]byte("alone"))
	require.Equal(t, []model.NodeID{1}, survivor.GetStatus().Voters)
}
