// Package push is the write path of a repository. It batches the waiting writes, has the actor validate them, and
// commits their effect to the log. It replicates a large pack before that.
package push

import (
	"context"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/owner/extents"
	"gitfleet/internal/shard/owner/feed"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/gc"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/owner/read"
	"gitfleet/internal/shard/owner/recovery"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/worker/actorapi"
)

const (
	// maxPendingRowBytes bounds the row extents that a node is committing as the owner. A small push
	// waits behind them in the workers, on the connections and in the log. See journal/design/chunked-rows.md.
	maxPendingRowBytes = 2 * model.MaxRowPackBytes
	rowBytesTimeout    = 30 * time.Second
	// After rowBytesQuantum a push no longer counts, so one that is slow to index does not stop the others.
	rowBytesQuantum = 250 * time.Millisecond
)

// Service is the feature on one node.
type Service struct {
	kernel.Feature[Leader]
	extents  *extents.Service
	feed     *feed.Service
	fork     *fork.Service
	recovery *recovery.Service
	gc       *gc.Service
	read     *read.Service

	Histories     *historyCache
	pendingStamps *pendingStampCache
	earlySearches *earlySearches
	rowBytes      *scheduler.Queue
}

// Leader is a kernel.Leader with the state of this feature.
type Leader struct {
	kernel.Leader
	service *Service
	State   *shardState
}

type shardState struct {
	*kernel.Shard
	service     *Service
	Writes      writeQueues
	validations validationQueues
}

// NewService adds the feature to node.
func NewService(node *kernel.Node, extents *extents.Service, feed *feed.Service, fork *fork.Service, recovery *recovery.Service, gc *gc.Service, read *read.Service) *Service {
	s := &Service{
		extents: extents, feed: feed, fork: fork, recovery: recovery, gc: gc, read: read,
		Histories: newHistoryCache(), pendingStamps: newPendingStampCache(), earlySearches: newEarlySearches(),
		rowBytes: scheduler.NewQueue(scheduler.Config{
			Name: "row-bytes", Capacity: maxPendingRowBytes, Share: maxPendingRowBytes / 2, MaxWaiting: scheduler.Unlimited, Timeout: rowBytesTimeout,
		}),
	}
	s.Feature = kernel.AddFeature(node, func(shard *kernel.Shard) func(kernel.Leader) Leader {
		state := &shardState{Shard: shard, service: s}
		return func(l kernel.Leader) Leader { return Leader{l, s, state} }
	})
	return s
}

// RegisterMethods serves the calls of the feature.
func (s *Service) RegisterMethods() {
	kernel.Handle(s.Feature, shardapi.Upload, Leader.uploadSpool)
	kernel.Handle(s.Feature, shardapi.Push, Leader.CommitPush)
}

// CommitRewrite returns once a batch of the repository id has decided rewrite.
func (s *Service) CommitRewrite(l kernel.Leader, id model.RepoID, rewrite gc.Rewrite) error {
	state, response := s.Bind(l).State, rewrite.Response
	write := &QueuedWrite{
		stage: rewrite.Stage, requester: rewrite.Requester, removed: response, mergedRows: response.Rows, Mutation: actorapi.Mutation{PendingPack: response.PendingPack},
	}
	if rewrite.Requester != nil {
		write.progress = l.Writes
	}
	_, err := state.Writes.Submit(id, write, state.RunBatch)
	return err
}

// StampAdvertisement is Leader.StampAdvertisement.
func (s *Service) StampAdvertisement(ctx context.Context, l kernel.Leader, id model.RepoID, call *shardapi.AdvertiseCall, response *shardapi.AdvertiseResponse) error {
	return s.Bind(l).StampAdvertisement(ctx, id, call, response)
}
