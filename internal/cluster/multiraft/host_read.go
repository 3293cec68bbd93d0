package multiraft

import (
	"context"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// ConfirmLeaderships is Group.ConfirmLeadership for all of groups, with one batch for each follower.
func (h *Host) ConfirmLeaderships(ctx context.Context, groups []*Group) error {
	outcomes := make(future[uint64], len(groups))
	h.executor.submit(func() {
		for _, group := range groups {
			group.replica.ConfirmLeadership(outcomes)
		}
	})
	for range groups {
		select {
		case result := <-outcomes:
			if result.err != nil {
				return result.err
			}
		case <-ctx.Done():
			return status.Errorf(status.Unavailable, "confirm leadership of %d shards: %v", len(groups), ctx.Err())
		}
	}
	return nil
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
