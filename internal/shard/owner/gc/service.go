// Package gc rewrites the packs of repositories: it compacts, flattens and collects garbage. It also searches for
// the repositories that still have an object.
package gc

import (
	"context"
	"sync"

	"golang.org/x/sync/singleflight"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

const maxConcurrentCompactions = 4

// Rewrite is the result of a compaction or collection, which is committed in a batch of its repository.
type Rewrite struct {
	Stage *extents.Stage
	// Requester is set for a collection that a client has requested.
	Requester *shardapi.CollectCall
	Response  *actorapi.StageResponse
}

// Service is the feature on one node.
type Service struct {
	kernel.Feature[Leader]
	// CommitRewrite is push.Service.CommitRewrite.
	CommitRewrite func(l kernel.Leader, id model.RepoID, rewrite Rewrite) error
	extents       *extents.Service
	fork          *fork.Service

	compactionSlots *scheduler.Queue
	// keyedCollections joins the concurrent copies of a collection request.
	keyedCollections   singleflight.Group
	keptLineages       *keptLineageCache
	refusedFlattenings *refusedFlatteningCache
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
	service            *Service
	housekeepingSignal wait.Task
	compactions        singleflight.Group
	Collections        sync.Map // model.RepoID -> *RunningCollection
}

// NewService adds the feature to node.
func NewService(node *kernel.Node, extents *extents.Service, fork *fork.Service) *Service {
	s := &Service{
		extents: extents, fork: fork, keptLineages: newKeptLineageCache(), refusedFlattenings: newRefusedFlatteningCache(),
		compactionSlots: scheduler.NewQueue(scheduler.Config{Name: "compaction", Capacity: maxConcurrentCompactions, MaxWaiting: scheduler.Unlimited}),
	}
	s.Feature = kernel.AddFeature(node, func(shard *kernel.Shard) func(kernel.Leader) Leader {
		state := &shardState{Shard: shard, service: s}
		shard.AddObserver(state)
		shard.AddTask(state.startHousekeeping)
		return func(l kernel.Leader) Leader { return Leader{l, s, state} }
	})
	return s
}

// RegisterMethods serves the calls of the feature.
func (s *Service) RegisterMethods() {
	kernel.Handle(s.Feature, shardapi.CollectGarbage, Leader.serveCollectionOnce)
	kernel.Handle(s.Feature, shardapi.SearchObjects, Leader.searchObjects)
	kernel.Handle(s.Feature, listFormerTargetsMethod, Leader.ListFormerTargets)
}

// FlattenParent waits for the flattening of parent, if one is due.
func (s *Service) FlattenParent(ctx context.Context, l kernel.Leader, parent *model.RepoState) {
	s.Bind(l).flattenBeforeFork(ctx, parent)
}

func (s *shardState) OnCollectionDue() { s.housekeepingSignal.Notify() }
