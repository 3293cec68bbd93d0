package multiraft

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
)

func TestGroup_Propose_acknowledgesNothingWhileSyncsFail(t *testing.T) {
	prerequisite.SkipIfShort(t)
	c := startCluster(t, 1, 1, testCheckpointBytes)
	c.proposeEntry([]byte("first"))
	leader, term := c.waitForLeader(testShard)
	host := leader.host
	restore := durabletest.FailSyncs(t)
	outcome := make(future[any], 1)
	host.executor.submitAndWait(func() { leader.replica.Propose(term, []byte("second"), outcome) })
	c.waitUntil(host.IsLogFailing)
	var isUnsynced bool
	host.executor.submitAndWait(func() { isUnsynced = host.node.HasUnsyncedRecords() })
	require.True(t, isUnsynced)
	require.Empty(t, outcome)
	restore()
	require.NoError(t, (<-outcome).err)
}

func TestGroup_reportsNoSuccessWhenTheCallerStopsWaiting(t *testing.T) {
	c := startTestCluster(t, 2)
	leader, _ := c.waitForLeader(testShard)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	// No other task runs meanwhile, so every request stays pending.
	var codes []status.Code
	leader.host.executor.submitAndWait(func() {
		_, err := leader.ConfirmLeadership(ctx)
		for _, err := range []error{err, leader.StoreMembership(ctx), leader.Checkpoint(ctx)} {
			codes = append(codes, status.GetCode(err))
		}
	})
	require.Equal(t, []status.Code{status.Unavailable, status.OutcomeUnknown, status.OutcomeUnknown}, codes)
}

var errCheckpointFailed = errors.New("the checkpoint failed")

// unsavedMachine is a StateMachine whose checkpoints fail.
type unsavedMachine struct{ StateMachine }

func (unsavedMachine) BeginCheckpoint(Position) func(context.Context) error {
	return func(context.Context) error { return errCheckpointFailed }
}

func TestGroup_Checkpoint_reportsTheFailureOfTheStateMachine(t *testing.T) {
	t.Parallel()
	host := startCluster(t, 1, 0, testCheckpointBytes).hosts[1]
	openStateMachine := host.config.OpenStateMachine
	host.config.OpenStateMachine = func(host *Host, shard model.ShardID) (StateMachine, error) {
		machine, err := openStateMachine(host, shard)
		return unsavedMachine{machine}, err
	}
	require.NoError(t, host.Bootstrap(testShard, []model.NodeID{1}))
	require.ErrorIs(t, host.GetGroup(testShard).Checkpoint(t.Context()), errCheckpointFailed)
}

func TestHost_ConfirmLeaderships_needsEveryGroup(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	c := startCluster(t, 2, 1, testCheckpointBytes)
	require.NoError(t, c.hosts[1].Bootstrap(2, []model.NodeID{1}))
	confirmed, _ := c.waitForLeader(2)
	c.requireCompleteState(1)
	c.stopNode(2)
	require.Error(t, c.hosts[1].ConfirmLeaderships(t.Context(), []*Group{confirmed, c.hosts[1].GetGroup(testShard)}))
}
