// Package router sends requests to the leader of their shard and hides failovers:
// it follows leader hints, repeats reads, and resolves unanswered writes.
package router

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/hedge"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
	"gitfleet/internal/support/wait"
)

const (
	// failoverTimeout is how long a request is held after its first failure.
	failoverTimeout     = 10 * time.Second
	immediateRetryCount = 2
	// Retries back off to failoverRetryDelay, which keeps a failover short. If a failure lasts longer
	// than one, the delay grows to its duration divided by retryDelayDivisor.
	initialRetryDelay  = 10 * time.Millisecond
	failoverRetryDelay = 80 * time.Millisecond
	retryDelayDivisor  = 20

	// A try that fails after longTryDuration, such as an upload, restarts the failover timeout.
	longTryDuration = failoverTimeout / 2
	maxLongTryCount = 3
)

var retryCounter = promauto.NewCounterVec(prometheus.CounterOpts{
	Name: "gitfleet_router_retries_total",
	Help: "Requests sent to a shard again, by the error code of the previous try.",
}, []string{"code"})

// Router implements shardapi.Backend.
type Router struct {
	network   *transport.Network
	directory model.Directory
	routes    model.ShardTable[route]
	peers     sync.Map // model.NodeID -> *peerState
	// reportDelay is how long a read waits for the first term report, after the response of the leader.
	reportDelay hedge.Delay
	// reportTimeout is termReportTimeout outside tests.
	reportTimeout time.Duration
	// retryCalls bounds the calls of broadcasts to single shards.
	retryCalls *semaphore.Weighted
	// derivedRevocations admits the revocations that visit derived tokens.
	derivedRevocations *scheduler.Queue
	// auditDirectory is set by OpenAuditDirectory.
	auditDirectory string
}

// route is what this node last learned about a shard.
type route struct {
	leader atomic.Uint64
	// leaderTerm is the term of the last model.LeaderChange that has set leader.
	leaderTerm atomic.Uint64
	base       baseIndex
}

// New returns a router that finds replicas in directory.
func New(network *transport.Network, directory model.Directory) *Router {
	return &Router{
		network: network, directory: directory, reportTimeout: termReportTimeout,
		retryCalls: semaphore.NewWeighted(maxRetryCallCount), derivedRevocations: newDerivedRevocationQueue(),
	}
}

func (r *Router) getRoute(shard model.ShardID) *route {
	if shard > model.MaxShardCount { // It is part of an id that a client has made up.
		return new(route)
	}
	slot := r.routes.GetSlot(shard)
	if slot.Load() == nil {
		slot.CompareAndSwap(nil, new(route))
	}
	return slot.Load()
}

// getPresumedLeader avoids a node that the map does not list as live. Otherwise each gateway would
// wait for its own timeout on a silent node, long after the failover. A follower corrects a wrong guess.
func (r *Router) getPresumedLeader(shard model.ShardID, route *route) model.NodeID {
	last := model.NodeID(route.leader.Load())
	if r.isLive(last) {
		return last
	}
	replicas := r.directory.GetReplicas(shard)
	if index := slices.IndexFunc(replicas, r.isLive); index >= 0 {
		return replicas[index]
	}
	return cmp.Or(last, r.getNextReplica(shard, 0))
}

// Call sends a request that is safe to repeat to the leader of its shard.
func Call[Q, R any, P shardapi.Routable[Q]](ctx context.Context, r *Router, method transport.Method[Q, R], request P) (response *R, err error) {
	err = r.tryLeader(ctx, request.FindShard, func(_ model.ShardID, node model.NodeID) (err error) {
		response, err = method.Call(ctx, r.network.Peer(node), request)
		return err
	})
	return response, err
}

// tryLeader calls try with the presumed leader of a shard until it succeeds, fails with a
// final error, or has failed for failoverTimeout.
func (r *Router) tryLeader(ctx context.Context, findShard func(int) model.ShardID, try func(model.ShardID, model.NodeID) error) error {
	shardCount := r.directory.GetShardCount()
	if shardCount == 0 {
		return errNoPlacementMap
	}
	shard := findShard(shardCount)
	route := r.getRoute(shard)
	node := r.getPresumedLeader(shard, route)
	var firstFailure time.Time
	var cause error
	longTryCount, backoff := 0, wait.Backoff{Initial: initialRetryDelay}
	for retryCount := 0; ; retryCount++ {
		start, known := time.Now(), route.leader.Load()
		err := try(shard, node)
		duration := time.Since(start)
		if duration >= timeline.MinDuration {
			timeline.AddStage(ctx, timeline.Span{Name: "call:" + r.directory.GetNodeName(node), Duration: duration})
		}
		failure := getRetryableFailure(err)
		if failure == nil {
			route.leader.CompareAndSwap(known, uint64(node)) // A change that has arrived during the call may be later.
			return err
		}
		if retryCount == 0 {
			firstFailure = time.Now()
		} else if time.Since(start) > longTryDuration && longTryCount < maxLongTryCount {
			firstFailure = time.Now()
			longTryCount++
		}
		if cause == nil || failure.Code != status.NotLeader { // A follower's redirect would hide the leader's reason.
			cause = err
		}
		backoff.Max = max(failoverRetryDelay, time.Since(firstFailure)/retryDelayDivisor)
		if time.Since(firstFailure) > failoverTimeout || !waitBeforeRetry(ctx, &backoff, retryCount) {
			return status.Errorf(status.Unavailable, "shard %d is unavailable: %v", shard, cause)
		}
		retryCounter.WithLabelValues(string(failure.Code)).Inc()
		switch {
		case failure.Code == status.AttemptExpired:
			route.base.setIndex(failure.Index)
		case failure.Leader != 0:
			node = model.NodeID(failure.Leader)
		default:
			node = r.getNextReplica(shard, node)
		}
	}
}

var errNoPlacementMap = status.Errorf(status.Unavailable, "this node has not joined a cluster yet")

func getRetryableFailure(err error) *status.Error {
	switch status.GetCode(err) {
	case status.NotLeader, status.Unavailable, status.OutcomeUnknown, status.AttemptExpired:
		return status.Convert(err)
	}
	return nil
}

// getNextReplica returns the preferred leader if failed is 0, otherwise a random other replica.
func (r *Router) getNextReplica(shard model.ShardID, failed model.NodeID) model.NodeID {
	replicas := r.directory.GetReplicas(shard)
	others := slices.DeleteFunc(slices.Clone(replicas), func(node model.NodeID) bool { return node == failed })
	switch {
	case len(others) == 0:
		return failed
	case failed == 0:
		return others[0]
	}
	return others[rand.N(len(others))]
}

func waitBeforeRetry(ctx context.Context, backoff *wait.Backoff, retryCount int) bool {
	defer timeline.RecordStage(ctx, "retry-delay", time.Now())
	if retryCount >= immediateRetryCount {
		backoff.Wait(ctx)
	}
	return ctx.Err() == nil
}

// sendAttempt transmits one attempt of a write to the presumed leader.
type sendAttempt func(leader transport.Endpoint, attempt model.Attempt) (*shardapi.WriteResponse, error)

// sendWrite applies a write at most once and returns its encoded result. An unanswered attempt
// is resolved before the next one is sent.
func (r *Router) sendWrite(ctx context.Context, target *shardapi.Target, send sendAttempt) ([]byte, error) {
	return r.sendRejectableWrite(ctx, target, func([]byte) bool { return true }, send)
}

// sendRejectableWrite is sendWrite for a write whose result can be a rejection, which isChange detects.
func (r *Router) sendRejectableWrite(ctx context.Context, target *shardapi.Target, isChange func(result []byte) bool, send sendAttempt) ([]byte, error) {
	var result []byte
	var unresolved error
	err := r.tryLeader(ctx, target.FindShard, func(shard model.ShardID, node model.NodeID) error {
		route := r.getRoute(shard)
		baseIndex, err := r.getBaseIndex(ctx, shard, node)
		if err != nil {
			return err
		}
		attempt, err := startAttempt(ctx, baseIndex)
		if err != nil {
			return err
		}
		response, err := send(r.network.Peer(node), attempt)
		if status.GetCode(err) == status.OutcomeUnknown {
			response, unresolved = Call(ctx, r, shardapi.Resolve, &shardapi.ResolveCall{Shard: shard, Attempt: attempt})
			if unresolved != nil {
				return nil
			}
			if response.Aborted {
				return &status.Error{Code: status.Unavailable, Message: err.Error(), Leader: route.leader.Load()}
			}
		} else if err != nil {
			return err
		}
		if response.Index != attempt.BaseIndex { // The response to a replay only repeats the base.
			route.base.setIndex(response.Index)
		}
		if response.IsReplay {
			shardapi.ReportReplay(ctx)
		} else if isChange(response.Result) {
			shardapi.ReportWrite(ctx)
		}
		result = response.Result
		return nil
	})
	if unresolved != nil {
		shardapi.ReportWrite(ctx)
		return nil, status.Errorf(status.OutcomeUnknown, "the owner of %s was lost during the write, which may or may not be applied: %v", target.Name, unresolved)
	}
	return result, err
}
