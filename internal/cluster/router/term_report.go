package router

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/timeline"
)

// A read is current if a quorum of the voters was in the leader's term after the read began. The
// router asks the leader and one follower at the same time. It tells the leader which answer it
// expects from the follower, and uses the leader's response only if it gets that answer. Without
// an expected answer, the leader runs a ReadIndex round. See journal/design/term-reports.md.

const (
	// The follower gets termReportTimeout after the leader's response, plus the time that the leader
	// took, up to maxTermReportExtension.
	termReportTimeout      = 25 * time.Millisecond
	maxTermReportExtension = 250 * time.Millisecond
	// A route searches for a reporting follower once at a time, with pauses between searches.
	reporterSearchTimeout = time.Second
	reporterSearchPause   = 200 * time.Millisecond
)

// readWithTermReport returns the result of a call of read whose term report is zero or was confirmed.
func readWithTermReport[R any](ctx context.Context, r *Router, target *shardapi.Target, read func(model.TermReport) (*R, error)) (*R, error) {
	shardCount := r.directory.GetShardCount()
	if shardCount == 0 {
		return nil, errNoPlacementMap
	}
	shard := target.FindShard(shardCount)
	route := r.getRoute(shard)
	last, leader := route.termReport.Load(), r.getPresumedLeader(shard, route)
	if last == nil || last.Node == leader {
		r.startReporterSearch(shard, route)
		return read(model.TermReport{})
	}
	start := time.Now()
	expected := &model.TermReport{Node: r.selectReporter(shard, leader, last.Node, start), Term: last.Term}
	pending := shardapi.GetTermReport.Start(r.network.Peer(expected.Node), &shardapi.TermReportCall{Shard: shard})
	response, err := read(*expected)
	if r.isConfirmed(ctx, pending, *expected, termReportTimeout+min(time.Since(start), maxTermReportExtension)) {
		return response, err
	}
	route.termReport.CompareAndSwap(last, nil)
	if code := status.GetCode(err); code == status.Overloaded || code == status.Unavailable {
		return nil, err // It states nothing about the repository.
	}
	retryCounter.WithLabelValues("witness").Inc()
	return read(model.TermReport{})
}

func (r *Router) isConfirmed(ctx context.Context, pending transport.Pending[model.TermReport], expected model.TermReport, timeout time.Duration) bool {
	start := time.Now()
	defer timeline.RecordStage(ctx, "confirm", start)
	actual, err := pending.Wait(timeout)
	duration := time.Since(start)
	if err != nil || actual.Term == 0 {
		duration = max(duration, termReportTimeout)
	}
	r.getLatency(expected.Node).recordReportWait(duration, start)
	return err == nil && *actual == expected
}

// startReporterSearch asks one follower for its term: this node if it is one, which needs no message.
func (r *Router) startReporterSearch(shard model.ShardID, route *route) {
	if !route.isSearchingReporter.CompareAndSwap(false, true) {
		return
	}
	go func() {
		leader := r.getPresumedLeader(shard, route)
		followers := slices.DeleteFunc(slices.Clone(r.directory.GetReplicas(shard)), func(node model.NodeID) bool { return node == leader })
		ctx, cancel := context.WithTimeout(context.Background(), reporterSearchTimeout)
		defer cancel()
		if len(followers) > 0 {
			node := r.network.Self()
			if !slices.Contains(followers, node) {
				node = followers[rand.N(len(followers))]
			}
			if termReport, err := shardapi.GetTermReport.Call(ctx, r.network.Peer(node), &shardapi.TermReportCall{Shard: shard}); err == nil && termReport.Term != 0 {
				route.termReport.Store(termReport)
			}
		}
		time.AfterFunc(reporterSearchPause, func() { route.isSearchingReporter.Store(false) })
	}()
}
