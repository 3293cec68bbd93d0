package feed

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
)

const (
	// streamIdleTimeout exceeds the interval between the calls for an open feed.
	streamIdleTimeout = 15 * time.Second
	// StreamDrainTimeout bounds how long a stalled reader delays a final deletion.
	StreamDrainTimeout      = 3 * time.Second
	streamDrainPollInterval = 2 * time.Millisecond
)

// eventStreams has the progress of the open feeds of a shard's repositories.
type eventStreams struct {
	mutex        sync.Mutex
	byRepository map[model.RepoID]map[uint64]*eventStream
}

type eventStream struct {
	sentSeq   uint64
	idleTimer *time.Timer
}

func (s *eventStreams) recordProgress(id model.RepoID, streamID, sentSeq uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream := s.byRepository[id][streamID]; stream != nil {
		stream.sentSeq = sentSeq
		stream.idleTimer.Reset(streamIdleTimeout)
		return
	}
	if s.byRepository == nil {
		s.byRepository = map[model.RepoID]map[uint64]*eventStream{}
	}
	if s.byRepository[id] == nil {
		s.byRepository[id] = map[uint64]*eventStream{}
	}
	s.byRepository[id][streamID] = &eventStream{sentSeq, time.AfterFunc(streamIdleTimeout, func() { s.removeStream(id, streamID) })}
}

func (s *eventStreams) removeStream(id model.RepoID, streamID uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if stream := s.byRepository[id][streamID]; stream != nil {
		stream.idleTimer.Stop()
		delete(s.byRepository[id], streamID)
	}
	if len(s.byRepository[id]) == 0 {
		delete(s.byRepository, id)
	}
}

func (s *eventStreams) HasUnsentEvents(state *model.RepoState) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stream := range s.byRepository[state.ID] {
		if stream.sentSeq < state.Seq {
			return true
		}
	}
	return false
}

// DrainEventStreams precedes a deletion that discards the events of its repository. It returns once each
// open feed has been sent them, or after StreamDrainTimeout.
func (l Leader) DrainEventStreams(ctx context.Context, call *shardapi.ChangeCall) {
	repository, _ := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) *model.Repository {
		if live, err := kernel.FindTarget(c, &call.Target); err == nil {
			return live
		}
		return kernel.FindRestorableTarget(c, call)
	}) // The deletion reports a stopped replica.
	l.waitForStreams(ctx, repository, time.Now().Add(StreamDrainTimeout))
}

// DrainNamespaceStreams is DrainEventStreams for every repository of namespace in the shard, with one timeout.
func (l Leader) DrainNamespaceStreams(ctx context.Context, namespace string) {
	streams, deadline := &l.State.Streams, time.Now().Add(StreamDrainTimeout)
	streams.mutex.Lock()
	ids := slices.Collect(maps.Keys(streams.byRepository))
	streams.mutex.Unlock()
	for _, id := range ids {
		if repository, err := l.Replica.GetLiveRepository(id); err == nil && model.GetNamespace(repository.Name) == namespace {
			l.waitForStreams(ctx, repository, deadline)
		}
	}
}

func (l Leader) waitForStreams(ctx context.Context, repository *model.Repository, deadline time.Time) {
	for repository != nil && l.State.Streams.HasUnsentEvents(&repository.State) {
		transport.EndInline(ctx)
		if time.Now().After(deadline) || !wait.Sleep(ctx, streamDrainPollInterval) {
			return
		}
	}
}
