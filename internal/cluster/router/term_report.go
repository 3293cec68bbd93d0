package router

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/timeline"
)

// A read is current if a quorum of the voters was in the leader's term after the read began. The router asks the
// leader and one follower at the same time. The leader's response names its term and the followers that complete a
// quorum, and the router uses it only if one of those reports that term. If the first follower is late, it asks the
// other too. Timers decide only when to ask. See journal/design/term-reports.md and second-follower.md.

const (
	// After termReportTimeout without a report from either follower, the router repeats the read, and the leader confirms it.
	termReportTimeout = 250 * time.Millisecond
	// uselessReportWait is the wait that is recorded for a first follower that has not confirmed the read.
	uselessReportWait = 25 * time.Millisecond
)

var secondReportCounter = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_router_second_term_reports_total",
	Help: "Reads for which the second follower was asked for its term, because the first was late or could not confirm the read.",
})

// conditionalRead calls leader with options, and returns the response and its metadata.
type conditionalRead[R any] func(leader transport.Endpoint, options shardapi.ReadOptions) (*R, model.ReadMetadata, error)

// readWithTermReport returns the result of a call of read whose condition is zero or was met.
func readWithTermReport[R any](ctx context.Context, r *Router, target *shardapi.Target, read conditionalRead[R]) (response *R, err error) {
	var shard model.ShardID
	var reporter model.NodeID
	var pending pendingReport
	var condition model.ReadCondition
	err = r.tryLeader(ctx, target.FindShard, func(id model.ShardID, leader model.NodeID) (err error) {
		shard = id
		reporter, pending = r.requestFirstReport(shard, leader)
		var metadata model.ReadMetadata
		response, metadata, err = read(r.network.Peer(leader), shardapi.ReadOptions{ChecksCondition: !pending.IsZero(), LeaderCursor: r.getLeaderCursor(leader)})
		condition = metadata.Condition
		r.applyLeaderChanges(leader, metadata.Leaders)
		return err
	})
	if err != nil || condition.Term == 0 || r.checkCondition(ctx, shard, condition, reporter, pending) {
		return response, err
	}
	retryCounter.WithLabelValues("witness").Inc()
	err = r.tryLeader(ctx, target.FindShard, func(_ model.ShardID, leader model.NodeID) (err error) {
		response, _, err = read(r.network.Peer(leader), shardapi.ReadOptions{})
		return err
	})
	return response, err
}

// pendingReport is zero if the node could not be asked.
type pendingReport = transport.Pending[model.TermReport]

func (r *Router) requestReport(shard model.ShardID, node model.NodeID) (pending pendingReport) {
	if node != 0 {
		pending, _ = shardapi.GetTermReport.Start(r.network.Peer(node), &shardapi.TermReportCall{Shard: shard})
	}
	return pending
}

// requestFirstReport asks one follower for its term: this node if it is one, which needs no message.
func (r *Router) requestFirstReport(shard model.ShardID, leader model.NodeID) (reporter model.NodeID, pending pendingReport) {
	for _, reporter = range r.selectReporters(shard, leader, time.Now()) {
		if pending = r.requestReport(shard, reporter); !pending.IsZero() {
			break
		}
	}
	return reporter, pending
}

// checkCondition reports whether a follower meets condition. pending is the call of reporter.
func (r *Router) checkCondition(ctx context.Context, shard model.ShardID, condition model.ReadCondition, reporter model.NodeID, pending pendingReport) bool {
	start, minWait := time.Now(), uselessReportWait
	defer func() {
		timeline.RecordStage(ctx, "confirm", start)
		r.getPeer(reporter).recordReportWait(max(time.Since(start), minWait), start)
	}()
	isConfirmedBy := func(report *model.TermReport) bool {
		isMet := report != nil && condition.IsMetBy(*report)
		if isMet && report.Node == reporter {
			minWait = 0
		}
		return isMet
	}
	if condition.HasFollower(reporter) {
		report, hasEnded := pending.Wait(r.reportDelay.Get())
		r.reportDelay.RecordResponse(!hasEnded)
		if isConfirmedBy(report) {
			return true
		}
	}
	secondReportCounter.Inc()
	var calls [len(condition.Followers)]pendingReport
	for index, follower := range condition.Followers {
		if follower == reporter && !pending.IsZero() {
			calls[index] = pending
		} else { // A reporter that has answered may since have entered the term.
			calls[index] = r.requestReport(shard, follower)
		}
	}
	for {
		report, hasEnded := transport.WaitForEither(&calls[0], &calls[1], r.reportTimeout)
		if !hasEnded || report != nil && report.Term > condition.Term {
			return false
		}
		if isConfirmedBy(report) {
			return true
		}
	}
}
