package multiraft

import (
	"context"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/model"
)

// Position is an applied log index with its term and the membership in effect there.
type Position = core.Position

// Status describes a replica.
type Status = core.Status

// StateMachine is the replicated state of one group.
type StateMachine interface {
	// GetCheckpoint returns the position of the durable state that was loaded, or zero if
	// there is none. Apply resumes after it.
	GetCheckpoint() Position
	// Apply receives every committed index in order; data is nil for empty and membership
	// entries. It must be fast, must not retain data, and must not wait for a proposal, read or
	// checkpoint of its group. Its result is returned by Propose.
	Apply(index uint64, data []byte) any
	// BeginCheckpoint is called between Apply calls. The returned function runs on another
	// goroutine, one at a time per group, and makes the state at position durable. The log is
	// truncated only after it succeeds; after a failure a later checkpoint is begun.
	BeginCheckpoint(position Position) func(context.Context) error
	// FetchSnapshot durably copies the latest checkpoint of the replica on from. The returned
	// install function durably replaces the state with it, and is called while no Apply or
	// checkpoint runs. It is not called if the copy is older than the applied state.
	FetchSnapshot(ctx context.Context, from model.NodeID) (position Position, install func() error, err error)
	// Destroy deletes the state after the replica has left this node.
	Destroy() error
}
