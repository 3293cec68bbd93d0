package router

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/placement"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/transport/transporttest"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const broadcastNodeCount = 3

// startDefaultShards returns a router of three nodes that lead the default number of shards in turn. register adds the methods of each node.
func startDefaultShards(t *testing.T, register func(*transport.Mux)) *Router {
	cluster := &transporttest.Cluster{}
	directory := staticDirectory{Directory: cluster}
	var network *transport.Network
	for node := range model.NodeID(broadcastNodeCount) {
		network = cluster.StartNetwork(t, node+1)
		HandleBroadcasts(network)
		register(network.Mux())
	}
	for index := range model.NodeID(placement.DefaultShardCount) {
		directory.replicas = append(directory.replicas, []model.NodeID{index%3 + 1, (index+1)%3 + 1, (index+2)%3 + 1})
	}
	directory.liveNodes = cluster.ListLiveNodes()
	return New(network, directory)
}

func handleWithResult[Q, R any](mux *transport.Mux, method transport.Method[Q, R], getResult func() error) {
	method.Handle(mux, func(context.Context, *Q) (*R, error) { return nil, getResult() })
}

// handleBatchCalls and handleShardCalls cover the methods of every entry of broadcastOperations.
func handleBatchCalls(mux *transport.Mux, getResult func() error) {
	handleWithResult(mux, shardapi.ListEachShard, getResult)
	handleWithResult(mux, shardapi.GetUsageOfShards, getResult)
	handleWithResult(mux, shardapi.ReadAuditOfShards, getResult)
	handleWithResult(mux, shardapi.ListUnrevokedShards, getResult)
}

func handleShardCalls(mux *transport.Mux, getBatchResult, getResult func() error) {
	handleWithResult(mux, shardapi.List, getResult)
	handleWithResult(mux, shardapi.GetUsage, getResult)
	handleWithResult(mux, shardapi.ReadAudit, getResult)
	handleWithResult(mux, shardapi.RevokeToken, getResult)
	shardapi.DeleteNamespace.Handle(mux, func(_ context.Context, call *shardapi.DeletionCall) (*shardapi.DeletionResult, error) {
		if len(call.Positions) > 1 {
			return nil, getBatchResult()
		}
		return nil, getResult()
	})
}

func discardResult[R any](_ R, err error) error { return err }

var broadcastOperations = map[string]func(context.Context, *Router) error{
	"list": func(ctx context.Context, r *Router) error {
		return discardResult(r.List(ctx, shardapi.ListRequest{Limit: 100}))
	},
	"list incomplete": func(ctx context.Context, r *Router) error {
		return discardResult(r.List(ctx, shardapi.ListRequest{Limit: 100, AllowsIncomplete: true}))
	},
	"usage": func(ctx context.Context, r *Router) error {
		return discardResult(r.GetUsage(ctx, &shardapi.UsageCall{}))
	},
	"audit": func(ctx context.Context, r *Router) error {
		return discardResult(r.ReadAuditLog(ctx, shardapi.ReadAuditCall{Limit: 100}))
	},
	"namespace deletion": func(ctx context.Context, r *Router) error {
		call := new(shardapi.DeletionCall)
		for _, shard := range listDataShards(r.directory) {
			call.Positions = append(call.Positions, shardapi.ShardPosition{Shard: shard})
		}
		return discardResult(r.DeleteNamespace(ctx, call))
	},
	"revocation": func(ctx context.Context, r *Router) error {
		return r.RevokeTokenAndDerived(ctx, model.NewTokenID(model.SystemShard), 1, &shardapi.RevokingToken{}, nil)
	},
}

func newFailure(code status.Code) func() error {
	return func() error { return status.Errorf(code, "injected failure") }
}

func TestBroadcasts_endAtAFinalError(t *testing.T) {
	for name, operation := range broadcastOperations {
		// The batch of each node reports the error, or else its first calls to single shards do.
		for batchCode, maxCallCount := range map[status.Code]int{status.Unauthenticated: 1, status.Unavailable: broadcastNodeCount * (localCallConcurrency + 2)} {
			t.Run(name+"/"+string(batchCode), func(t *testing.T) {
				var callCount atomic.Int64
				router := startDefaultShards(t, func(mux *transport.Mux) {
					handleBatchCalls(mux, newFailure(batchCode))
					handleShardCalls(mux, newFailure(batchCode), func() error {
						callCount.Add(1)
						return newFailure(status.Unauthenticated)()
					})
				})
				require.Equal(t, status.Unauthenticated, status.GetCode(operation(t.Context(), router)))
				require.LessOrEqual(t, int(callCount.Load()), maxCallCount)
			})
		}
	}
}

func TestBroadcasts_boundTheirCallsToSingleShards(t *testing.T) {
	for name, operation := range broadcastOperations {
		t.Run(name, func(t *testing.T) {
			const fullCount = broadcastNodeCount * localCallConcurrency
			var callCount, runningCount, excessCount atomic.Int64
			isFull := make(chan struct{})
			router := startDefaultShards(t, func(mux *transport.Mux) {
				handleBatchCalls(mux, newFailure(status.Unavailable))
				handleShardCalls(mux, newFailure(status.Unavailable), func() error {
					if runningCount.Add(1) > fullCount+1 { // A revocation calls one shard separately.
						excessCount.Add(1)
					}
					defer runningCount.Add(-1)
					if callCount.Add(1) == fullCount {
						close(isFull)
					}
					<-isFull
					return nil
				})
			})
			require.NoError(t, operation(t.Context(), router))
			require.Zero(t, excessCount.Load())
			require.GreaterOrEqual(t, int(callCount.Load()), placement.DefaultShardCount)
		})
	}
}

// revocationShards stores the audit records of a revocation, and fails the calls that getFailure selects.
type revocationShards struct {
	// getFailure returns the error of a call, and whether the shard applies it.
	getFailure func(call *shardapi.RevokeCall) (isApplied bool, err error)

	mutex     sync.Mutex
	isRevoked map[model.ShardID]bool
	outcomes  []model.AuditOutcome
}

func (s *revocationShards) registerMethods(mux *transport.Mux) {
	handleWithResult(mux, shardapi.ReadAudit, func() error { return nil })
	shardapi.AppendAudit.Handle(mux, func(_ context.Context, call *shardapi.AppendAuditCall) (*actorapi.Empty, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.outcomes = append(s.outcomes, call.Record.Outcome)
		return nil, nil
	})
	shardapi.RevokeToken.Handle(mux, func(_ context.Context, call *shardapi.RevokeCall) (*actorapi.Empty, error) {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		isApplied, err := s.getFailure(call)
		if isApplied && !s.isRevoked[call.Shard] {
			if s.isRevoked[call.Shard] = true; call.Audit != nil && call.Shard == call.AuditShard {
				s.outcomes = append(s.outcomes, call.Audit.Outcome)
			}
		}
		return nil, err
	})
}

func TestRevokeToken_hasOneAuditRecordAfterAPartialRevocation(t *testing.T) {
	type result struct {
		isApplied bool
		code      status.Code
	}
	for name, test := range map[string]struct {
		// auditResults are the first results of the shard of the record. otherCode is that of one other shard.
		auditResults    []result
		otherCode       status.Code
		expectedOutcome model.AuditOutcome
	}{
		"another shard fails":         {nil, status.Overloaded, model.AuditApplied},
		"another shard has kept":      {nil, status.Unauthenticated, model.AuditApplied},
		"the shard refuses":           {[]result{{false, status.Overloaded}}, "", model.AuditUnknown},
		"the shard has kept":          {[]result{{false, status.Unauthenticated}}, "", model.AuditUnknown},
		"the shard loses the request": {[]result{{false, status.OutcomeUnknown}, {false, status.Overloaded}}, "", model.AuditApplied},
		"the shard loses its answer":  {[]result{{true, status.OutcomeUnknown}, {false, status.Overloaded}}, "", model.AuditApplied},
	} {
		t.Run(name, func(t *testing.T) {
			shards := &revocationShards{isRevoked: map[model.ShardID]bool{}}
			shards.getFailure = func(call *shardapi.RevokeCall) (bool, error) {
				if call.Shard == call.AuditShard && len(test.auditResults) > 0 {
					next := test.auditResults[0]
					test.auditResults = test.auditResults[1:]
					return next.isApplied, newFailure(next.code)()
				}
				if call.Shard == call.AuditShard%placement.DefaultShardCount+1 && test.otherCode != "" {
					return false, newFailure(test.otherCode)()
				}
				return true, nil
			}
			router := startDefaultShards(t, shards.registerMethods)
			err := router.RevokeTokenAndDerived(t.Context(), model.NewTokenID(model.SystemShard), 1, &shardapi.RevokingToken{}, &model.AuditRecord{})
			require.Equal(t, status.OutcomeUnknown, status.GetCode(err))
			if pending, isPending := errors.AsType[*shardapi.PendingAuditError](err); isPending {
				require.NoError(t, pending.StoreRecord(t.Context()))
			}
			shards.mutex.Lock()
			defer shards.mutex.Unlock()
			require.Equal(t, []model.AuditOutcome{test.expectedOutcome}, shards.outcomes)
		})
	}
}

func TestRevokeToken_finishesAfterItsClientHasDisconnected(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	shards := &revocationShards{isRevoked: map[model.ShardID]bool{}, getFailure: func(*shardapi.RevokeCall) (bool, error) {
		cancel()
		return true, nil
	}}
	require.NoError(t, startDefaultShards(t, shards.registerMethods).RevokeToken(ctx, model.NewTokenID(model.SystemShard), 1, nil, nil))
	shards.mutex.Lock()
	defer shards.mutex.Unlock()
	require.Len(t, shards.isRevoked, placement.DefaultShardCount)
}
