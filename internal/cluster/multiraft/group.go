package multiraft

import (
	"context"
	"errors"
	"sync"
	"time"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

// Group is this node's replica of one shard. It is safe for concurrent use, also after the
// replica was removed or the Host closed.
type Group struct {
	host        *Host
	shard       model.ShardID
	replica     *core.Replica
	application *application
}

type outcome[T any] struct {
	value T
	err   error
}

// future has capacity 1 and receives one outcome. It implements core.Proposal and core.Read.
type future[T any] chan outcome[T]

func (f future[T]) Complete(value T, err error) { f <- outcome[T]{value, err} }

var (
	proposalFutures = sync.Pool{New: func() any { return make(future[any], 1) }}
	readFutures     = sync.Pool{New: func() any { return make(future[uint64], 1) }}
)

// Propose replicates data if this node is the serving leader in term, and returns the result of
// StateMachine.Apply. After NotLeader, Overloaded or LimitExceeded the entry is never applied.
// OutcomeUnknown means that the leadership in term has ended. Propose does not retain data.
func (g *Group) Propose(term uint64, data []byte) (any, error) {
	if len(data) > MaxEntryBytes {
		return nil, status.Errorf(status.LimitExceeded, "log entry of %d bytes exceeds the limit of %d bytes", len(data), MaxEntryBytes)
	}
	g.host.requestCounts.add(g.shard)
	done := proposalFutures.Get().(future[any])
	g.host.executor.submitQueueable(func() { g.replica.Propose(term, data, done) })
	result := <-done
	proposalFutures.Put(done)
	return result.value, result.err
}

// GetLeaderTerm returns the term in which this node leads and has applied an entry, or NotLeader.
// It takes no lock and asks no peer, so another node may already lead.
func (g *Group) GetLeaderTerm() (uint64, error) {
	if term := g.application.servingTerm.Load(); term != 0 {
		return term, nil
	}
	return 0, core.NewNotLeaderError(g.shard, model.NodeID(g.application.leader.Load()))
}

// ConfirmLeadership returns once a quorum has confirmed, after the call, that this node leads in
// term, and the state machine has applied every entry that was committed before the call.
func (g *Group) ConfirmLeadership(ctx context.Context) (term uint64, err error) {
	return g.ConfirmWithTermReport(ctx, model.TermReport{})
}

// ConfirmWithTermReport is ConfirmLeadership for a read whose result is used only if termReport holds.
func (g *Group) ConfirmWithTermReport(ctx context.Context, termReport model.TermReport) (term uint64, err error) {
	g.host.requestCounts.add(g.shard)
	if index, isConfirmed := g.replica.FindReadIndex(termReport); isConfirmed && g.application.applied.Load() >= index {
		return termReport.Term, nil
	}
	defer timeline.RecordStage(ctx, "confirm", time.Now())
	done := readFutures.Get().(future[uint64])
	g.host.executor.submitQueueable(func() { g.replica.ConfirmWithTermReport(termReport, done) })
	result, isComplete := g.host.waitForRounds(ctx, done, g)
	if !isComplete {
		return 0, status.Errorf(status.Unavailable, "confirm leadership of shard %d: %v", g.shard, ctx.Err())
	}
	readFutures.Put(done)
	return result.value, result.err
}

// GetReadCondition is core.Replica.GetReadCondition.
func (g *Group) GetReadCondition() model.ReadCondition { return g.replica.GetReadCondition() }

// ReadEntry returns the data of an applied entry after the last checkpoint. It fails with
// Unavailable if the entry is gone. If it is damaged, the replica is rebuilt from a snapshot.
func (g *Group) ReadEntry(index uint64) ([]byte, error) {
	location, isFound := g.application.findLocation(index)
	if !isFound {
		return nil, status.Errorf(status.Unavailable, "entry %d of shard %d is not in the applied log", index, g.shard)
	}
	data, err := core.ReadEntryData(g.host.log, location)
	if errors.Is(err, wal.ErrCorrupt) {
		corruptionsTotal.Inc()
		g.host.executor.submit(func() { g.replica.DiscardState(err) })
	}
	if err != nil {
		return nil, status.Errorf(status.Unavailable, "read entry %d of shard %d: %v", index, g.shard, err)
	}
	return data, nil
}

// GetEntrySize returns the stored size of an entry that ReadEntry can return, and otherwise 0.
func (g *Group) GetEntrySize(index uint64) int64 {
	location, _ := g.application.findLocation(index)
	return int64(location.Size)
}

// Checkpoint returns once the entries applied before the call are in a durable checkpoint.
func (g *Group) Checkpoint(ctx context.Context) error {
	done := make(future[any], 1)
	g.host.executor.submit(func() { g.replica.RequestCheckpoint(func(err error) { done.Complete(nil, err) }) })
	return g.waitForOutcome(ctx, done)
}

// GetStatus returns the replica's current status.
func (g *Group) GetStatus() (current Status) {
	g.host.executor.submitAndWait(func() { current = g.replica.GetStatus() })
	current.Applied = g.application.applied.Load()
	return current
}

// GetRole is GetStatus without CaughtUp and Applied.
func (g *Group) GetRole() (current Status) {
	g.host.executor.submitAndWait(func() { current = g.replica.GetRole() })
	current.Applied = 0
	return current
}

// GetCommitted returns a recently committed entry.
func (g *Group) GetCommitted() (committed Position) {
	g.host.executor.submitAndWait(func() { committed = g.replica.GetCommitted() })
	return committed
}

// AddLearner adds node as a learner, unless it is a member. Only the leader changes the
// membership, one node at a time; Unavailable asks the caller to retry later.
func (g *Group) AddLearner(ctx context.Context, node model.NodeID) error {
	return g.changeMembership(ctx, core.AddLearner, node)
}

// Promote makes the caught-up learner node a voter.
func (g *Group) Promote(ctx context.Context, node model.NodeID) error {
	return g.changeMembership(ctx, core.Promote, node)
}

// RemoveReplica removes the voter or learner node, which must not be the leader.
func (g *Group) RemoveReplica(ctx context.Context, node model.NodeID) error {
	return g.changeMembership(ctx, core.RemoveReplica, node)
}

// StoreMembership commits an empty entry, with which a quorum stores that the applied membership
// is committed. Until then, the loss of this leader can leave the others needing a former voter.
func (g *Group) StoreMembership(ctx context.Context) error {
	done := make(future[any], 1)
	g.host.executor.submit(func() { g.replica.Propose(g.application.servingTerm.Load(), nil, done) })
	return g.waitForOutcome(ctx, done)
}

func (g *Group) changeMembership(ctx context.Context, change core.MembershipChange, node model.NodeID) error {
	done := make(future[any], 1)
	g.host.executor.submit(func() { g.replica.ChangeMembership(change, node, done) })
	return g.waitForOutcome(ctx, done)
}

func (g *Group) waitForOutcome(ctx context.Context, done future[any]) error {
	select {
	case result := <-done:
		return result.err
	case <-ctx.Done():
		return status.Errorf(status.OutcomeUnknown, "stopped waiting for shard %d: %v", g.shard, ctx.Err())
	}
}

// ExemptVoter lets a leaderless replica proceed without node, whose data the operator has given up;
// see core.Replica.ExemptVoter.
func (g *Group) ExemptVoter(node model.NodeID) {
	g.host.executor.submit(func() { g.replica.ExemptVoter(node) })
}

// TransferLeadership returns once the caught-up voter node leads, or fails within about a second.
func (g *Group) TransferLeadership(ctx context.Context, node model.NodeID) (err error) {
	if g.host.executor.submitAndWait(func() { err = g.replica.TransferLeadership(node) }); err != nil {
		return err
	}
	if err := g.host.waitUntil(ctx, func() bool { return !g.replica.IsTransferring() }); err != nil {
		return err
	}
	if g.GetStatus().Leader != node {
		return status.Errorf(status.Unavailable, "node %v did not take over shard %d", node, g.shard)
	}
	return nil
}
