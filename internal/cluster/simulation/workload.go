package simulation

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/status"
)

const (
	// Few names and repositories make requests collide.
	nameCount          = 12
	maxRepositoryCount = 6
	// lateReportDelay is long enough for an election, a demotion or a restart.
	lateReportDelay = 2 * time.Second
)

type workload struct {
	// repositories were acknowledged as created and not as deleted.
	repositories []model.RepoID
	lastID       uint64
}

func (s *simulation) startWorkload() {
	s.repeatDuringFaults(drawElement(s, 60*time.Millisecond, 500*time.Millisecond), s.pushEffects)
	s.repeatDuringFaults(100*time.Millisecond, func() { s.fetchRepository(s.drawRepository(), func(*replica, *model.Repository) {}) })
	s.repeatDuringFaults(400*time.Millisecond, s.changeRepositories)
	s.repeatDuringFaults(500*time.Millisecond, func() { s.collectGarbage(s.drawDataShard()) })
}

func (s *simulation) drawDataShard() model.ShardID {
	return model.ShardID(1 + s.random.IntN(dataShardCount))
}

// drawRepository returns an unused id if there is no repository.
func (s *simulation) drawRepository() model.RepoID {
	if len(s.workload.repositories) == 0 {
		return s.newRepoID(s.drawDataShard())
	}
	return drawElement(s, s.workload.repositories...)
}

func (s *simulation) newUniqueID() uint64 {
	s.workload.lastID++
	return s.workload.lastID
}

func (s *simulation) newRepoID(shard model.ShardID) (id model.RepoID) {
	binary.BigEndian.PutUint32(id[:], uint32(shard))
	binary.BigEndian.PutUint64(id[8:], s.newUniqueID())
	return id
}

// callLeader runs request on any replica that believes that it leads, or drops it.
func (s *simulation) callLeader(shard model.ShardID, request func(*replica)) {
	var leaders []*replica
	for _, n := range s.nodes {
		if r := n.getReplica(shard); r != nil && r.servingTerm != 0 {
			leaders = append(leaders, r)
		}
	}
	if len(leaders) > 0 {
		leader := drawElement(s, leaders...)
		leader.scheduleWork(s.network.meanLatency, func() { request(leader) })
	}
}

// readShard runs read on a replica whose leadership was confirmed after the call, or drops it.
// Like a gateway, it lets the leader name a condition, and uses the read only if a term report meets that. It asks
// any node at the same time as the leader, and any nodes after the response, some of them after further faults.
func (s *simulation) readShard(shard model.ShardID, read func(*replica)) {
	checksCondition := s.drawFault(0.8)
	var leader *replica
	var condition model.ReadCondition
	var reports []model.TermReport
	readIfConfirmed := func() {
		isMet := condition.Term == 0 || s.Bug == TrustExpectedTermReport || slices.ContainsFunc(reports, condition.IsMetBy)
		if r := leader; r != nil && isMet {
			leader = nil
			r.scheduleWork(0, func() { read(r) })
		}
	}
	requestReport := func(delay time.Duration) {
		if reporter := drawElement(s, s.nodes...).getReplica(shard); reporter != nil {
			reporter.scheduleWork(delay, func() {
				reports = append(reports, reporter.raft.GetTermReport())
				readIfConfirmed()
			})
		}
	}
	requestReport(s.network.meanLatency)
	s.callLeader(shard, func(r *replica) {
		if checksCondition {
			condition = r.raft.GetReadCondition()
		}
		r.core.BeginQueueing()
		r.raft.ConfirmWithTermReport(model.TermReport{Node: condition.Followers[0], Term: condition.Term}, callback[uint64](func(_ uint64, err error) {
			if err != nil {
				return
			}
			leader = r
			if readIfConfirmed(); leader != nil {
				requestReport(s.network.meanLatency)
				requestReport(lateReportDelay)
			}
		}))
	})
}

// proposeCommand calls onSuccess if the command is applied without an error and r learns of it.
func (r *replica) proposeCommand(command *catalog.Command, onSuccess func(catalog.Outcome)) {
	r.core.BeginQueueing()
	r.raft.Propose(r.servingTerm, command.Encode(), callback[any](func(result any, err error) {
		outcome, _ := result.(catalog.Outcome)
		isApplied := err == nil && outcome.Err == nil
		if len(command.Attempts) > 0 && status.GetCode(err) != status.OutcomeUnknown {
			r.checker.checkAttempt(command.Attempts[0], isApplied)
		}
		if isApplied {
			onSuccess(outcome)
		}
	}))
}

func (s *simulation) submitCommand(shard model.ShardID, command *catalog.Command, onSuccess func(catalog.Outcome)) {
	s.callLeader(shard, func(r *replica) { r.proposeCommand(command, onSuccess) })
}

// fetchRepository reads a repository, checks the answer, and calls onFound if it is live.
func (s *simulation) fetchRepository(id model.RepoID, onFound func(*replica, *model.Repository)) {
	expected := *s.checker.getObservedState(id)
	readShard := s.readShard
	if s.Bug == ReadWithoutReadIndex {
		readShard = s.callLeader
	}
	readShard(id.Shard(), func(r *replica) {
		if repository := r.checkRepository(id, expected); repository != nil {
			s.counters["fetch"]++
			onFound(r, repository)
		}
	})
}

// pushEffects sends up to three pushes that were prepared on the same state, as an actor and its
// replacements would. Gateways resolve some of them early, as if the answer were overdue.
func (s *simulation) pushEffects() {
	s.fetchRepository(s.drawRepository(), func(r *replica, base *model.Repository) {
		for range drawElement(s, 1, 1, 2, 3) {
			attempt := model.Attempt{Nonce: s.newUniqueID(), BaseIndex: r.catalog.GetAppliedIndex()}
			command := &catalog.Command{Attempts: []model.Attempt{attempt}, Commit: &catalog.Commit{Repo: base.State.ID,
				ExpectedSeq: base.State.Seq, Effect: catalog.Effect{Change: model.Change{EffectID: attempt.Nonce}}, Pushes: []catalog.Push{{}}}}
			acknowledge := func(catalog.Outcome) {
				s.counters["push"]++
				s.checker.checkPush(base.State, attempt.Nonce)
			}
			r.scheduleWork(time.Millisecond, func() { r.proposeCommand(command, acknowledge) })
			if s.drawFault(0.2) {
				s.schedule(s.drawDelay(drawElement(s, time.Millisecond, time.Second)), func() { s.resolveAttempt(r.shard, attempt, acknowledge) })
			}
		}
	})
}

func (s *simulation) resolveAttempt(shard model.ShardID, attempt model.Attempt, onApplied func(catalog.Outcome)) {
	s.submitCommand(shard, &catalog.Command{Resolve: &attempt}, func(outcome catalog.Outcome) {
		s.counters["resolve"]++
		if s.checker.checkAttempt(attempt, outcome.Repeated); outcome.Repeated {
			onApplied(outcome)
		}
	})
}

func (s *simulation) changeRepositories() {
	name := fmt.Sprintf("test/%d", s.random.IntN(nameCount))
	created := &model.Repository{Name: name, State: model.RepoState{ID: s.newRepoID(model.FindShard(name, dataShardCount))}}
	switch count := len(s.workload.repositories); {
	case count > 1+s.random.IntN(maxRepositoryCount):
		s.deleteRepository(s.drawRepository())
	case count > 0 && s.random.IntN(4) > 0:
		s.forkRepository(s.drawRepository(), created)
	default:
		id := created.State.ID
		s.submitCommand(id.Shard(), &catalog.Command{Create: created}, func(catalog.Outcome) { s.acknowledgeCreation(id) })
	}
}

func (s *simulation) acknowledgeCreation(id model.RepoID) {
	s.checker.getObservedState(id).isCreated = true
	s.workload.repositories = append(s.workload.repositories, id)
}

// forkRepository runs the three steps of a fork and abandons it at the first failure.
func (s *simulation) forkRepository(parent model.RepoID, fork *model.Repository) {
	id, expected := fork.State.ID, *s.checker.getObservedState(parent)
	fork.Phase, fork.ParentID = model.PendingFork, parent
	s.submitCommand(id.Shard(), &catalog.Command{Create: fork}, func(catalog.Outcome) {
		s.submitCommand(parent.Shard(), &catalog.Command{Pin: &catalog.AddPins{Parent: parent, Forks: []model.RepoID{id}}}, func(pinned catalog.Outcome) {
			if expected.isDeleted || pinned.Pins[0].Seq < uint64(len(expected.effects)) {
				reportViolation("P4: fork %v pinned seq %d of %v, of which %+v was known", id, pinned.Pins[0].Seq, parent, expected)
			}
			s.submitCommand(id.Shard(), &catalog.Command{FinishFork: &catalog.FinishFork{Repo: id, Pin: *pinned.Pins[0]}}, func(catalog.Outcome) {
				s.counters["fork"]++
				s.acknowledgeCreation(id)
			})
		})
	})
}

func (s *simulation) deleteRepository(id model.RepoID) {
	s.checker.getObservedState(id).isDeletionRequested = true
	s.submitCommand(id.Shard(), &catalog.Command{Delete: &id}, func(catalog.Outcome) { s.acknowledgeDeletion(id) })
}

func (s *simulation) acknowledgeDeletion(id model.RepoID) {
	s.checker.getObservedState(id).isDeleted = true
	s.workload.repositories = slices.DeleteFunc(s.workload.repositories, func(other model.RepoID) bool { return other == id })
}

// collectGarbage is one round of a leader's background work: it aborts pending forks, unpins and
// purges released repositories, and releases the pins of forks that are gone.
func (s *simulation) collectGarbage(shard model.ShardID) {
	s.callLeader(shard, func(r *replica) {
		for _, repository := range r.catalog.ListUnfinalized(model.RepoID{}, maxRepositoryCount) {
			s.finalizeRepository(repository)
		}
		for _, key := range r.catalog.ListPins(catalog.PinKey{}, -1) {
			s.readShard(key.Fork.Shard(), func(forkLeader *replica) {
				fork := forkLeader.catalog.GetRepository(key.Fork)
				if catalog.IsReleased(fork) || s.Bug == ReleasePinEarly && fork.Phase == model.Deleted {
					s.submitCommand(shard, &catalog.Command{Unpin: &key}, func(catalog.Outcome) { s.counters["unpin"]++ })
				}
			})
		}
	})
}

func (s *simulation) finalizeRepository(repository *model.Repository) {
	id, parent := repository.State.ID, repository.ParentID
	purge := func(catalog.Outcome) {
		s.submitCommand(id.Shard(), &catalog.Command{Purge: &id}, func(catalog.Outcome) { s.counters["purge"]++ })
	}
	switch {
	case repository.Phase == model.PendingFork:
		s.submitCommand(id.Shard(), &catalog.Command{AbortFork: &id}, func(catalog.Outcome) { s.counters["abort_fork"]++ })
	case parent.IsZero():
		purge(catalog.Outcome{})
	default:
		s.submitCommand(parent.Shard(), &catalog.Command{Unpin: &catalog.PinKey{Parent: parent, Fork: id}}, purge)
	}
}
