// Package records creates, changes, lists, deletes and expires the catalog's records of repositories, and serves
// its other rows: revocations, audit records and the results of requests.
package records

import (
	"sync/atomic"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/shard/owner/feed"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
)

// Service is the feature on one node.
type Service struct {
	kernel.Feature[Leader]
	feed       *feed.Service
	fork       *fork.Service
	listBounds listBounds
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
	expirySignal wait.Task
	// expiryCheckTime is when the expiry runs next without a signal, in Unix milliseconds.
	expiryCheckTime atomic.Int64
}

// NewService adds the feature to node.
func NewService(node *kernel.Node, feed *feed.Service, fork *fork.Service) *Service {
	s := &Service{feed: feed, fork: fork}
	s.Feature = kernel.AddFeature(node, func(shard *kernel.Shard) func(kernel.Leader) Leader {
		state := &shardState{Shard: shard, service: s}
		shard.AddObserver(state)
		shard.AddTask(state.startExpiry)
		return func(l kernel.Leader) Leader { return Leader{l, s, state} }
	})
	return s
}

// RegisterMethods serves the calls of the feature.
func (s *Service) RegisterMethods(host *multiraft.Host) {
	kernel.Handle(s.Feature, shardapi.Create, Leader.createRepository)
	kernel.Handle(s.Feature, shardapi.Get, Leader.GetRepository)
	kernel.Handle(s.Feature, shardapi.Update, Leader.UpdateRepository)
	kernel.Handle(s.Feature, shardapi.Delete, Leader.DeleteRepository)
	kernel.Handle(s.Feature, shardapi.Restore, Leader.RestoreRepository)
	kernel.Handle(s.Feature, shardapi.ListDerivedTokens, Leader.listDerivedTokens)
	kernel.Handle(s.Feature, shardapi.GetBaseIndex, Leader.getBaseIndex)
	kernel.Handle(s.Feature, shardapi.Resolve, Leader.resolveAttempt)
	kernel.Handle(s.Feature, shardapi.AppendAudit, Leader.appendAudit)
	kernel.Handle(s.Feature, shardapi.CheckToken, Leader.checkToken)
	kernel.Handle(s.Feature, shardapi.RecordPushGrants, Leader.recordPushGrants)
	kernel.Handle(s.Feature, shardapi.IdempotencyRecord, Leader.ExchangeIdempotencyRecord)
	kernel.Handle(s.Feature, shardapi.ReserveForkKey, Leader.reserveForkKey)
	kernel.Handle(s.Feature, shardapi.ReleaseForkKey, Leader.releaseForkKey)
	s.handleRevocations(host)
	s.handleAuditReads(host)
	s.handleListCalls(host)
	s.handleUsageCalls(host)
	shardapi.DeleteNamespace.Handle(s.Config.Network.Mux(), s.deleteNamespace)
}

func (s *shardState) OnCollectionDue() { s.expirySignal.Notify() }

func (s *shardState) OnExpiryChange(expiresAt int64) {
	if expiresAt < s.expiryCheckTime.Load() {
		s.expirySignal.Notify()
	}
}
