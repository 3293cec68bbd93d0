package placement

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// leaderState is the volatile state of the placement leader.
type leaderState struct {
	termClock   clock.TermClock
	reportMutex sync.Mutex
	reports     map[model.NodeID]receivedReport
	reportTerm  uint64

	downTimes downTimes

	// updateMutex serializes updates of the map and guards the fields below it.
	updateMutex sync.Mutex
	detector    *failureDetector
	// lastJoinTime is not before the start of the term.
	lastJoinTime time.Time
	// plannedVersion and plannedWaiting are the last input for which no move was planned.
	plannedVersion uint64
	plannedWaiting map[model.ShardID]bool

	// balancedVersion is the last version in which no move was running or needed.
	balancedVersion atomic.Uint64
}

type receivedReport struct {
	*report
	receivedAt time.Time
}

func (l *leaderState) storeReport(term uint64, received *report) (previous *report) {
	l.reportMutex.Lock()
	defer l.reportMutex.Unlock()
	if term > l.reportTerm {
		l.reportTerm, l.reports = term, map[model.NodeID]receivedReport{}
	}
	node := model.NewNodeID(received.CallerInfo.Identity.Name)
	previous = l.reports[node].report
	l.reports[node] = receivedReport{received, time.Now()}
	return previous
}

// listReports returns the reports of term that are younger than maxAge.
func (l *leaderState) listReports(term uint64, maxAge time.Duration) map[model.NodeID]*report {
	l.reportMutex.Lock()
	defer l.reportMutex.Unlock()
	maps.DeleteFunc(l.reports, func(_ model.NodeID, received receivedReport) bool {
		return l.reportTerm < term || time.Since(received.receivedAt) > maxAge
	})
	reports := make(map[model.NodeID]*report, len(l.reports))
	for node, received := range l.reports {
		reports[node] = received.report
	}
	return reports
}

func (s *Service) handleReport(ctx context.Context, received *report) (*reportResponse, error) {
	_, term, err := s.getLedGroup(model.SystemShard)
	if err != nil {
		return nil, err
	}
	if err := s.acceptNode(ctx, &received.CallerInfo); err != nil {
		return nil, err
	}
	reportCounter.Inc()
	previous := s.leader.storeReport(term, received)
	if previous == nil || previous.CallerInfo.Identity != received.CallerInfo.Identity ||
		len(previous.Unreachable) != len(received.Unreachable) || len(received.CompletedMoves)+len(received.EpochCommits) > 0 || previous.Space != received.Space {
		s.leaderSignal.Notify()
	}
	// The response begins a keyLease. A node without one may have been paused, and replaced as leader.
	if !s.keyLease.isValid(time.Now()) {
		if err := s.confirmPlacementLeadership(ctx); err != nil {
			return nil, err
		}
	}
	return &reportResponse{Update: s.getMap().GetChanges(received.CallerInfo.MapVersion), Recoveries: s.describeRecoveries(&received.CallerInfo)}, nil
}

// runLeaderRound commits what the reports imply, and then the next moves.
func (s *Service) runLeaderRound(context.Context) {
	err := s.updateMap(s.foldReports)
	if err == nil {
		err = s.updateMap(s.planMoves)
	}
	if err != nil && status.GetCode(err) != status.NotLeader {
		slog.Warn("cannot update the placement map", "error", err)
	}
}

// updateMap commits the update, if any, that build derives from the committed map.
// It returns status.NotLeader on other nodes than the placement leader.
func (s *Service) updateMap(build func(current *plan.Map, term uint64) (*plan.Update, error)) error {
	s.leader.updateMutex.Lock()
	defer s.leader.updateMutex.Unlock()
	s.leader.downTimes.observeMap(s.getMap().Map, time.Now())
	group, term, err := s.getLedGroup(model.SystemShard)
	if err != nil {
		return err
	}
	proposeUpdate := func(update *plan.Update) error {
		if update == nil {
			return nil
		}
		entry, err := update.MarshalMsg([]byte{byte(update.ClusterVersion.Normalize())})
		if err != nil {
			return err
		}
		isApplied, err := group.Propose(term, entry)
		if err == nil && isApplied != true {
			return status.Errorf(status.Unavailable, "the placement map changed after version %d", update.BaseVersion)
		}
		return err
	}
	// The cached map is ahead of the log after initialization and after a forced recovery.
	machine := s.Receiver.machine.Load()
	cached, committed := s.getMap(), machine.current.Load()
	if err := proposeUpdate(cached.GetChanges(committed.Version)); err != nil {
		return err
	}
	update, err := build(machine.current.Load(), term)
	if err != nil {
		return err
	}
	return proposeUpdate(update)
}

// foldReports returns the update with the registrations, liveness changes and completed
// moves in the current reports.
func (s *Service) foldReports(current *plan.Map, term uint64) (*plan.Update, error) {
	now := time.Now()
	if s.leader.detector == nil || s.leader.detector.term != term {
		s.leader.detector = newFailureDetector(term, now, s.GracePeriod)
		s.leader.detector.zoneGracePeriod = s.ZoneGracePeriod
		s.leader.downTimes.copyTo(s.leader.detector.downSince)
		s.leader.lastJoinTime = now
	}
	clusterTime := s.readPreciseTime(term)
	if !clusterTime.IsZero() {
		s.leader.detector.clusterTimeAtStart = clusterTime.Add(-time.Since(s.leader.detector.startedAt))
	}
	reportTimeout := getReportTimeout(current)
	reports := s.leader.listReports(term, reportTimeout)
	s.leader.detector.adoptOutages(current, reports, now)
	nodes := s.leader.detector.listChangedNodes(current, reports, now, reportTimeout)
	for _, node := range nodes {
		if current.GetNode(node.ID) == nil {
			s.leader.lastJoinTime = now
		}
		slog.Info("node changed", "peer", node.Name, "address", node.Address, "state", getNodeState(&node, true), "disk_full", node.Space == plan.Full,
			"evicted", node.Evicted, "maintenance", node.InMaintenance, "repair_deferred", node.IsRepairDeferred())
	}
	shards := listCompletedMoves(current, reports)
	update := current.NewUpdate(nodes, shards).AddEpochCommits(listNewEpochCommits(current, reports)...)
	update.Retirements = computeRetirements(current, reports, clusterTime)
	if version := computeClusterVersion(current, reports); version > current.ClusterVersion.Normalize() {
		update.ClusterVersion = version
	} else if len(nodes)+len(shards)+len(update.Retirements)+len(update.EpochCommits) == 0 {
		return nil, nil
	}
	return update, nil
}

func listCompletedMoves(current *plan.Map, reports map[model.NodeID]*report) []plan.Shard {
	completed := map[model.ShardID]plan.Shard{}
	for _, received := range reports {
		for _, move := range received.CompletedMoves {
			if shard := &current.Shards[move.Shard]; shard.Version == move.Version {
				completed[shard.ID] = shard.CompleteMove()
			}
		}
	}
	return slices.Collect(maps.Values(completed))
}

func (s *Service) planMoves(current *plan.Map, term uint64) (*plan.Update, error) {
	waiting := map[model.ShardID]bool{}
	for _, received := range s.leader.listReports(term, getReportTimeout(current)) {
		for _, shard := range received.WaitingShards {
			if int(shard) < len(current.Shards) && current.Shards[shard].IsMoving() {
				waiting[shard] = true
			}
		}
	}
	if current.Version == s.leader.plannedVersion && maps.Equal(waiting, s.leader.plannedWaiting) {
		return nil, nil
	}
	planShards, isJoining := plan.PlanMoves, isJoinWaveRunning(current, s.leader.lastJoinTime, time.Now())
	if isJoining {
		planShards = plan.PlanUrgentMoves
	}
	if shards := planShards(current, s.MaxMovesPerNode, waiting); len(shards) > 0 {
		slog.Info("planned moves", "map_version", current.Version+1, "shard_count", len(shards))
		s.leaderSignal.Notify()
		return current.NewUpdate(nil, shards), nil
	}
	if isJoining {
		s.leaderSignal.Notify()
		return nil, nil
	}
	s.leader.plannedVersion, s.leader.plannedWaiting = current.Version, waiting
	if current.CountMovingShards() == 0 {
		s.leader.balancedVersion.Store(current.Version)
	}
	return nil, nil
}
