// Package extents replicates extents outside the log, and ensures that the voters of a shard hold the published ones.
package extents

import (
	"sync"

	"gitfleet/internal/shard/owner/kernel"
)

// Service is the feature on one node.
type Service struct{ kernel.Feature[Leader] }

// Leader is a kernel.Leader with the state of this feature.
type Leader struct {
	kernel.Leader
	State *shardState
}

type shardState struct {
	// activeStages holds what requests on this node are still working on. DiscardStages removes any other open stage.
	activeStages sync.Map // nonce -> *Stage
	// MembershipMutex is shared while extents are published and exclusive while voters change.
	MembershipMutex sync.RWMutex
}

// NewService adds the feature to node.
func NewService(node *kernel.Node) *Service {
	return &Service{kernel.AddFeature(node, func(*kernel.Shard) func(kernel.Leader) Leader {
		state := new(shardState)
		return func(l kernel.Leader) Leader { return Leader{l, state} }
	})}
}
