// Package recovery restores, after a forced recovery, what other shards rely on, and finds the layers that it dropped.
package recovery

import (
	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
)

// Service is the feature on one node.
type Service struct {
	kernel.Feature[Leader]
	extents       *extents.Service
	fork          *fork.Service
	lineageChecks *lineageChecks

	revocationSweep        *sharedSweep[[]model.TokenID]
	claimSweep, awaitSweep *sharedSweep[struct{}]
}

// Leader is a kernel.Leader with the state of this feature.
type Leader struct {
	kernel.Leader
	service *Service
}

// NewService adds the feature to node.
func NewService(node *kernel.Node, extents *extents.Service, fork *fork.Service) *Service {
	s := &Service{extents: extents, fork: fork, lineageChecks: newLineageChecks()}
	s.revocationSweep, s.claimSweep, s.awaitSweep = newSharedSweep[[]model.TokenID](), newSharedSweep[struct{}](), newSharedSweep[struct{}]()
	s.Feature = kernel.AddFeature(node, func(shard *kernel.Shard) func(kernel.Leader) Leader {
		shard.AddTask(func() { s.startPinRebuild(shard) })
		return func(l kernel.Leader) Leader { return Leader{l, s} }
	})
	return s
}

// RegisterMethods serves the calls of the feature.
func (s *Service) RegisterMethods() {
	kernel.Handle(s.Feature, kernel.CheckLayerMethod, Leader.checkLayer)
	kernel.Handle(s.Feature, checkLayerDataMethod, Leader.checkLayerData)
	kernel.Handle(s.Feature, kernel.GetRecoveryMethod, Leader.getRecovery)
	kernel.Handle(s.Feature, ListRevocationsMethod, Leader.listRevocations)
	kernel.Handle(s.Feature, ClaimPinsMethod, Leader.ClaimPins)
	findLayerMethod.Handle(s.Config.Network.Mux(), s.FindLayer)
}
