// Package feed serves the ref events of repositories, and forwards them and the lifecycle events to the feeds of their namespaces.
package feed

import (
	"sync/atomic"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
)

// Service is the feature on one node.
type Service struct {
	kernel.Feature[Leader]
	forwarder forwarder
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
	service      *Service
	Feeds        feedBuffer
	Streams      eventStreams
	Outbox       atomic.Pointer[outbox]
	outboxSignal wait.Task
}

// NewService adds the feature to node.
func NewService(node *kernel.Node) *Service {
	s := new(Service)
	s.Feature = kernel.AddFeature(node, func(shard *kernel.Shard) func(kernel.Leader) Leader {
		state := &shardState{Shard: shard, service: s}
		shard.AddObserver(state)
		shard.AddTask(state.startOutbox)
		return func(l kernel.Leader) Leader { return Leader{l, s, state} }
	})
	node.ProposeWithEvents = func(l kernel.Leader, command *catalog.Command) (catalog.Outcome, error) {
		return s.Bind(l).proposeWithEvents(command)
	}
	return s
}

// RegisterMethods serves the calls of the feature.
func (s *Service) RegisterMethods() {
	kernel.Handle(s.Feature, shardapi.ReadEvents, Leader.readEvents)
	kernel.Handle(s.Feature, shardapi.ReadFeed, Leader.readFeed)
	kernel.Handle(s.Feature, AppendEventsMethod, Leader.appendEvents)
	kernel.Handle(s.Feature, listFeedDeliveriesMethod, Leader.listFeedDeliveries)
}

func (s *shardState) OnNewTerm() { s.Feeds.endWaits() }
