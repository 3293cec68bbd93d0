package multiraft

import (
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/support/hedge"
	"gitfleet/internal/support/status"
)

// roundDelay is how long a read waits for the voters that its round has asked first.
var roundDelay hedge.Delay

// ConfirmLeaderships is Group.ConfirmLeadership for all of groups, with one batch for each follower.
func (h *Host) ConfirmLeaderships(ctx context.Context, groups []*Group) error {
	outcomes := make(future[uint64], len(groups))
	h.executor.submit(func() {
		for _, group := range groups {
			group.replica.ConfirmLeadership(outcomes)
		}
	})
	result, isComplete := h.waitForRounds(ctx, outcomes, groups...)
	if !isComplete {
		return status.Errorf(status.Unavailable, "confirm leadership of %d shards: %v", len(groups), ctx.Err())
	}
	return result.err
}

// waitForRounds returns the first failure among the outcomes of groups, or else the last outcome. A round asks just
// enough voters, so after roundDelay it has the others asked. isComplete is false if ctx has ended.
func (h *Host) waitForRounds(ctx context.Context, outcomes future[uint64], groups ...*Group) (result outcome[uint64], isComplete bool) {
	timer, isLate := time.NewTimer(roundDelay.Get()), false
	defer timer.Stop()
	for remainingCount := len(groups); remainingCount > 0 && result.err == nil; {
		select {
		case result = <-outcomes:
			remainingCount--
		case <-timer.C:
			isLate = true
			h.executor.submit(func() {
				for _, group := range groups {
					group.replica.ExtendReadRound()
				}
			})
		case <-ctx.Done():
			return result, false
		}
	}
	roundDelay.RecordResponse(isLate)
	return result, true
}

// GetTermReport returns the term report of this node's replica of shard, or zero if there is none.
func (h *Host) GetTermReport(shard model.ShardID) model.TermReport {
	if group := h.GetGroup(shard); group != nil {
		return group.replica.GetTermReport()
	}
	return model.TermReport{}
}

// IsConfirmedBy reports whether ConfirmWithTermReport would succeed without a read round. It does not wake the group.
func (g *Group) IsConfirmedBy(termReport model.TermReport) bool {
	readIndex, hasQuorum := g.replica.FindReadIndex(termReport)
	return hasQuorum && g.application.applied.Load() >= readIndex
}

// GetTermVersion is core.Node.GetTermVersion.
func (h *Host) GetTermVersion() uint64 { return h.node.GetTermVersion() }

// ListLeaderChanges is core.Node.ListLeaderChanges, so it covers all groups of the host.
func (g *Group) ListLeaderChanges(cursor uint64) *model.LeaderChanges {
	return g.host.node.ListLeaderChanges(cursor)
}
