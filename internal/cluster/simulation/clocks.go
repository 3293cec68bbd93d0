package simulation

import (
	"encoding/binary"
	"fmt"
	"time"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

const (
	day = 24 * time.Hour
	// startTime is the true time at which a history begins, in Unix milliseconds.
	startTime = 2_000_000_000_000
	// retention is that of revocations and unreachable objects. Like that of the other rows, it outlasts any history.
	retention = day
)

// clockState is the clock.Clock of a process.
type clockState struct {
	// estimateError is the estimated time minus the true one. It is nil before the first sample.
	estimateError *clock.Range
	// sampledWallError is the node's wallError at that sample, so a difference is a step.
	sampledWallError int64
}

// startClockSteps steps the wall clock of one node by days or years, while clients start and check deadlines.
func (s *simulation) startClockSteps() {
	wrong := drawElement(s, s.nodes...)
	s.repeatDuringFaults(3*time.Second, func() {
		step := drawElement[time.Duration](s, -1, 0, 1) * drawElement(s, 2*day, 800*day)
		s.recordEvent("step_clock", wrong, step)
		wrong.wallError = step.Milliseconds()
	})
	s.repeatDuringFaults(300*time.Millisecond, func() {
		if p := drawElement(s, s.nodes...).process; p != nil {
			p.runTask(func() { p.sampleClocks() })
		}
	})
	s.repeatDuringFaults(200*time.Millisecond, func() {
		drawElement(s, s.recordKeyedRequest, s.revokeToken, s.appendFeedEvent, s.markGarbage)(s.drawDataShard())
	})
	s.repeatDuringFaults(200*time.Millisecond, func() {
		s.callLeaderWithTime(s.drawDataShard(), func(r *replica, now clock.Range) {
			r.proposeCommand(&catalog.Command{Time: now.Earliest, Expire: true}, func(catalog.Outcome) { s.counters["expire"]++ })
		})
	})
}

func (s *simulation) getTrueTime() int64 { return startTime + s.now.Milliseconds() }

// sampleClocks reports whether a peer has answered. The exchange takes no virtual time, but has the error of a round trip.
func (p *process) sampleClocks() bool {
	own := p.node.wallError
	wallOffsets, previousOffsets := []clock.Range{{}}, []clock.Range{}
	if previous := p.clock.estimateError; previous != nil {
		previousOffsets = append(previousOffsets, previous.Add(-own))
	}
	for _, n := range p.nodes {
		peer := n.process
		if peer == nil || peer == p || p.now < max(peer.pausedUntil, p.network.droppedUntil[link{p.node, n}], p.network.droppedUntil[link{n, p.node}]) {
			continue
		}
		delay := p.drawDelay(p.network.meanLatency).Milliseconds()
		wallOffsets = append(wallOffsets, clock.Range{Earliest: -delay, Latest: delay}.Add(n.wallError-own))
		if previous := peer.clock.estimateError; previous != nil {
			previousOffsets = append(previousOffsets, clock.Range{Earliest: previous.Earliest - delay, Latest: previous.Latest + delay}.Add(-own))
		}
	}
	if len(wallOffsets) == 1 {
		return false
	}
	estimateError := clock.EstimateOffset(wallOffsets, previousOffsets).Add(own)
	if estimateError.Earliest > 0 || estimateError.Latest < 0 || len(wallOffsets) > 2 && !estimateError.IsPrecise() {
		reportViolation("Clocks: the estimate of %v from the offsets %v has the error %v", p.node, wallOffsets, estimateError)
	}
	p.clock = clockState{&estimateError, own}
	return true
}

// callLeaderWithTime is callLeader, but also drops the request if the leader cannot tell the time.
func (s *simulation) callLeaderWithTime(shard model.ShardID, request func(*replica, clock.Range)) {
	s.callLeader(shard, func(r *replica) {
		if r.clock.estimateError != nil && r.clock.sampledWallError == r.node.wallError || r.sampleClocks() {
			request(r, r.clock.estimateError.Add(s.getTrueTime()))
		}
	})
}

// startDeadline commits the result of newCommand, whose argument is the start of its deadline. Until the faults
// end, it then reports a violation of promise if isRetained is false on the leader.
func (s *simulation) startDeadline(shard model.ShardID, promise string, newCommand func(*replica, int64) *catalog.Command, isRetained func(*replica) bool) {
	s.callLeaderWithTime(shard, func(r *replica, now clock.Range) {
		if s.Bug == StartDeadlinesFromOwnClock {
			now.Latest = s.getTrueTime() + r.node.wallError
		}
		command := newCommand(r, now.Latest)
		command.Time = now.Latest
		r.proposeCommand(command, func(catalog.Outcome) {
			s.counters["deadline"]++
			s.repeatDuringFaults(2*time.Second, func() {
				s.readShard(shard, func(leader *replica) {
					if !isRetained(leader) {
						reportViolation("%s: a deadline from %v that began at %d has ended", promise, r.node, command.Time)
					}
				})
			})
		})
	})
}

func (s *simulation) recordKeyedRequest(shard model.ShardID) {
	idempotency := new(model.Idempotency)
	binary.BigEndian.PutUint64(idempotency.Key[:], s.newUniqueID())
	s.startDeadline(shard, "Retries", func(*replica, int64) *catalog.Command {
		return &catalog.Command{Idempotency: idempotency, PutIdempotencyRecord: []byte{1}}
	}, func(r *replica) bool {
		record, _ := r.catalog.GetIdempotencyRecord(idempotency) // The only error is for another fingerprint.
		return record != nil
	})
}

func (s *simulation) revokeToken(shard model.ShardID) {
	token := model.TokenID(s.newRepoID(shard))
	s.startDeadline(shard, "Revocation", func(_ *replica, now int64) *catalog.Command {
		return &catalog.Command{Revoke: &catalog.Revocation{Token: token, ExpiresAt: now + retention.Milliseconds()}}
	}, func(r *replica) bool { return r.catalog.IsRevoked(token) })
}

// appendFeedEvent uses a new namespace and a new source shard, so that the feed takes no event for a repetition.
func (s *simulation) appendFeedEvent(shard model.ShardID) {
	source := s.newUniqueID()
	namespace := fmt.Sprint("feed", source)
	event := &catalog.OutboxEvent{Origin: catalog.Origin{Index: 1}, Event: model.FeedEvent{Repo: s.newRepoID(model.ShardID(source)), Name: namespace + "/a"}}
	s.startDeadline(shard, "Ref feed", func(*replica, int64) *catalog.Command {
		return &catalog.Command{AppendEvents: []*catalog.OutboxEvent{event}}
	}, func(r *replica) bool {
		for range r.catalog.ListFeed(namespace, 0) {
			return true
		}
		return false
	})
}

// markGarbage requires that a collection never finds the mark of a repository older than the retention.
func (s *simulation) markGarbage(model.ShardID) {
	id := s.drawRepository()
	s.startDeadline(id.Shard(), "Retention", func(*replica, int64) *catalog.Command { return &catalog.Command{MarkGarbage: &id} }, func(r *replica) bool {
		repository := r.catalog.GetRepository(id)
		return repository == nil || repository.GarbageMark == nil || r.clock.estimateError == nil ||
			repository.GarbageMark.Time > s.getTrueTime()+r.clock.estimateError.Earliest-retention.Milliseconds()
	})
}
