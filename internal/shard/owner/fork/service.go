// Package fork creates forks, and keeps and releases the pins with which they retain their ancestors' layers.
package fork

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
)

// Service is the feature on one node.
type Service struct {
	kernel.Feature[Leader]
	// FlattenParent precedes the pins on parent. It is gc.Service.FlattenParent.
	FlattenParent func(ctx context.Context, l kernel.Leader, parent *model.RepoState)
	// MaintenanceRate paces the finalizations and expiries of all shards that the node leads.
	MaintenanceRate *rate.Limiter
	extents         *extents.Service
}

// Leader is a kernel.Leader with the state of this feature.
type Leader struct {
	kernel.Leader
	service *Service
	State   *shardState
}

type shardState struct {
	*kernel.Shard
	kernel.BaseObserver
	service          *Service
	pins, updatePins pinBatcher
	unpinSlots       *semaphore.Weighted
	// emptyScan is the scanPosition at which the shard last had no restored fork.
	emptyScan atomic.Value
	// ActiveForks holds what requests on this node are still working on. Maintenance aborts any other pending fork.
	ActiveForks sync.Map // model.RepoID -> nil
}

// NewService adds the feature to node.
func NewService(node *kernel.Node, extents *extents.Service) *Service {
	s := &Service{extents: extents, MaintenanceRate: rate.NewLimiter(maintenanceRowsPerSecond, catalog.MaxExpiriesPerCommand)}
	s.Feature = kernel.AddFeature(node, func(shard *kernel.Shard) func(kernel.Leader) Leader {
		state := &shardState{Shard: shard, service: s, unpinSlots: semaphore.NewWeighted(maxConcurrentUnpins)}
		shard.AddObserver(state)
		shard.AddTask(state.startMaintenance)
		return func(l kernel.Leader) Leader { return Leader{l, s, state} }
	})
	return s
}

// RegisterMethods serves the calls of the feature.
func (s *Service) RegisterMethods() {
	kernel.Handle(s.Feature, RecordTokenIssuanceMethod, Leader.recordTokenIssuance)
	kernel.Handle(s.Feature, ChargeMethod, Leader.chargeFork)
	kernel.Handle(s.Feature, RestoreChargeMethod, Leader.restoreCharge)
	kernel.Handle(s.Feature, DescribeAncestorMethod, Leader.DescribeAncestor)
	kernel.Handle(s.Feature, RequestReviewMethod, Leader.requestReview)
	kernel.Handle(s.Feature, visitRetainingMethod, Leader.visitRetainingForks)
	kernel.Handle(s.Feature, scanUnlinkedMethod, Leader.ScanUnlinkedForks)
	kernel.Handle(s.Feature, PinMethod, Leader.addPin)
	kernel.Handle(s.Feature, pinUpdateMethod, Leader.addUpdatePin)
	kernel.Handle(s.Feature, shardapi.ListForks, Leader.listForks)
	kernel.Handle(s.Feature, ReadForksMethod, Leader.readForks)
	kernel.Handle(s.Feature, UnpinMethod, Leader.removePin)
	kernel.Handle(s.Feature, unpinVersionsMethod, Leader.unpinVersions)
	kernel.Handle(s.Feature, CheckForkMethod, Leader.checkFork)
	kernel.Handle(s.Feature, RebuildPinsMethod, Leader.rebuildPins)
}

func (s *shardState) OnRelease(model.RepoID) { s.MaintenanceSignal.Notify() }
