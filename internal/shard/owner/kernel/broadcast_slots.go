package kernel

import (
	"context"

	"gitfleet/internal/support/status"
)

// MaxBroadcastProposalCount bounds the running proposals of all requests that commit an entry in every shard.
// The entries of other requests wait behind them in the node's log.
const MaxBroadcastProposalCount = 256

// AcquireBroadcastSlot precedes such a proposal. The caller calls release after it.
func (s *Shard) AcquireBroadcastSlot(ctx context.Context) (release func(), err error) {
	if err := s.node.broadcastProposals.Acquire(ctx, 1); err != nil {
		return nil, status.Errorf(status.Unavailable, "wait for one of %d proposals of broadcasts: %v", MaxBroadcastProposalCount, err)
	}
	return func() { s.node.broadcastProposals.Release(1) }, nil
}
