package simulation

import (
	"errors"
	"maps"
	"slices"
	"time"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

var errInjected = errors.New("injected failure")

// checkpoint is the immutable durable state of a replica.
type checkpoint struct {
	position core.Position
	rows     catalog.MemoryStore
	// databases stands for the SQLite files: it holds the effect ids of each repository in order.
	databases map[model.RepoID][]uint64
}

// replica implements core.Application with a catalog.
type replica struct {
	*process
	shard       model.ShardID
	raft        *core.Replica
	servingTerm uint64
	// isRemovalPending is set while the node asks the leader whether it may destroy the replica,
	// and isStopped once it may.
	isRemovalPending, isStopped bool

	// tasks run in order, with a delay before each.
	tasks     []func()
	catalog   *catalog.Catalog
	store     catalog.MemoryStore
	locations map[uint64]wal.Location
	fetched   checkpoint
	// finishCheckpoint ends the running checkpoint, if there is one.
	finishCheckpoint func()
}

func (p *process) openReplica(shard model.ShardID, bootstrapVoters []model.NodeID) {
	r := &replica{process: p, shard: shard}
	stored := p.node.disk.checkpoints[shard]
	r.loadCheckpoint(stored)
	p.replicas[shard] = r
	r.raft = p.core.OpenReplica(shard, r, stored.position, bootstrapVoters)
}

func (r *replica) loadCheckpoint(stored checkpoint) {
	r.store, r.locations = catalog.MemoryStore{}, map[uint64]wal.Location{}
	maps.Copy(r.store, stored.rows)
	r.catalog = catalog.New(r.store, stored.position.Index, ignoringObserver{})
}

// scheduleWork is like scheduleTask, but drops the work if the replica has been removed.
func (r *replica) scheduleWork(meanDelay time.Duration, work func()) {
	if r.drawFault(0.005) {
		meanDelay = 500 * time.Millisecond
	}
	r.scheduleTask(r.drawDelay(meanDelay), func() {
		if r.replicas[r.shard] == r {
			work()
		}
	})
}

func (r *replica) addTask(task func()) {
	if r.tasks = append(r.tasks, task); len(r.tasks) == 1 {
		r.scheduleNextTask()
	}
}

func (r *replica) scheduleNextTask() {
	r.scheduleWork(200*time.Microsecond, func() {
		r.tasks[0]()
		if r.tasks = r.tasks[1:]; len(r.tasks) > 0 {
			r.scheduleNextTask()
		}
	})
}

func (r *replica) SetLeader(_ model.NodeID, servingTerm uint64) {
	if servingTerm != 0 && servingTerm != r.servingTerm {
		r.recordEvent("election", r.node, "shard", r.shard, "term", servingTerm)
		r.checker.checkLeader(r.shard, servingTerm, r.process)
		r.scheduleFault()
	}
	r.servingTerm = servingTerm
}

func (r *replica) StartApply(entries []core.CommittedEntry) {
	r.addTask(func() {
		for _, entry := range entries {
			if applied := r.catalog.GetAppliedIndex(); entry.Index != applied+1 {
				reportViolation("%v applies entry %d of shard %d after entry %d", r.node, entry.Index, r.shard, applied)
			}
			r.locations[entry.Index] = entry.Location
			outcome := r.applyEntry(r.catalog, entry)
			r.checkEntry(r, entry, outcome)
			if entry.Proposal != nil {
				entry.Proposal.Complete(outcome, nil)
			}
		}
		r.core.BeginQueueing()
		r.raft.ReportApplied(r.catalog.GetAppliedIndex())
	})
}

// decodeCommand returns nil for an empty entry.
func decodeCommand(data []byte) *catalog.Command {
	if data == nil {
		return nil
	}
	command, err := catalog.DecodeCommand(data)
	if err != nil {
		reportViolation("entry %x is invalid: %v", data, err)
	}
	return command
}

func (s *simulation) applyEntry(target *catalog.Catalog, entry core.CommittedEntry) catalog.Outcome {
	command := decodeCommand(entry.Data)
	if s.Bug == DropExpectedSeq && command != nil && command.Commit != nil {
		if current := target.GetRepository(command.Commit.Repo); current != nil {
			command.Commit.ExpectedSeq = current.State.Seq
		}
	}
	return target.Apply(entry.Index, command)
}

// readEffects returns the effect ids of a repository: its database, continued from the log.
func (r *replica) readEffects(id model.RepoID, logged catalog.LoggedEffects) ([]uint64, error) {
	effects := slices.Clip(r.node.disk.checkpoints[r.shard].databases[id])
	if uint64(len(effects))+1 != logged.FirstSeq {
		reportViolation("%v has %d effects of %v in its database, and its log starts at seq %d", r.node, len(effects), id, logged.FirstSeq)
	}
	for _, index := range logged.Indexes {
		data, err := core.ReadEntryData(r.node.disk, r.locations[index])
		if errors.Is(err, wal.ErrCorrupt) {
			r.raft.DiscardState(err)
		}
		if err != nil && r.node != r.faults.damagedNode && !r.isStopped {
			reportViolation("%v cannot read entry %d of shard %d: %v", r.node, index, r.shard, err)
		}
		if err != nil {
			return nil, err
		}
		effects = append(effects, decodeCommand(data).GetEffect().Change.EffectID)
	}
	return effects, nil
}

func (r *replica) StartCheckpoint(position core.Position) {
	r.addTask(func() {
		if applied := r.catalog.GetAppliedIndex(); applied != position.Index || r.finishCheckpoint != nil {
			reportViolation("%v begins checkpoint %d of shard %d at index %d or during another", r.node, position.Index, r.shard, applied)
		}
		captured, isFinished := r.catalog.BeginCheckpoint(), false
		r.finishCheckpoint = func() {
			if !isFinished {
				isFinished, r.finishCheckpoint = true, nil
				r.raft.ReportCheckpoint(r.writeCheckpoint(position, captured))
			}
		}
		r.scheduleWork(30*time.Millisecond, r.finishCheckpoint)
	})
}

func (r *replica) writeCheckpoint(position core.Position, captured *catalog.Checkpoint) (err error) {
	if r.now < r.node.diskFailsUntil || r.drawFault(0.02) {
		return errInjected
	}
	databases := map[model.RepoID][]uint64{}
	maps.Copy(databases, r.node.disk.checkpoints[r.shard].databases)
	slices.SortFunc(captured.Databases, func(a, b catalog.DatabaseUpdate) int { return slices.Compare(a.Repo[:], b.Repo[:]) })
	for _, update := range captured.Databases {
		if databases[update.Repo], err = r.readEffects(update.Repo, update.Effects); err != nil {
			return err
		}
	}
	for _, id := range captured.Released {
		delete(databases, id)
	}
	r.store.Write(captured.ListRows())
	r.catalog.FinishCheckpoint(captured)
	r.node.disk.checkpoints[r.shard] = checkpoint{position, maps.Clone(r.store), databases}
	r.counters["checkpoint"]++
	return nil
}

func (r *replica) StartFetch(from model.NodeID) {
	r.scheduleWork(100*time.Millisecond, func() {
		source := r.nodesByID[from]
		if r.fetched = source.disk.checkpoints[r.shard]; source.process == nil || r.drawFault(0.1) {
			r.raft.ReportFetch(core.Position{}, errInjected)
		} else {
			r.raft.ReportFetch(r.fetched.position, nil)
		}
	})
}

func (r *replica) StartInstall() {
	r.addTask(func() {
		if r.finishCheckpoint != nil {
			r.finishCheckpoint()
		}
		if r.drawFault(0.05) && r.beginDiskFault(r.node) {
			r.raft.ReportInstall(errInjected)
			return
		}
		r.recordEvent("snapshot", r.node, "shard", r.shard, "index", r.fetched.position.Index)
		r.node.disk.checkpoints[r.shard] = r.reuseBase(r.fetched)
		r.loadCheckpoint(r.fetched)
		r.scheduleFault()
		r.scheduleWork(10*time.Millisecond, func() { r.raft.ReportInstall(nil) })
	})
}

type ignoringObserver struct{}

func (ignoringObserver) OnRepositoryChange(*model.Repository)        {}
func (ignoringObserver) OnExtentChange(catalog.PublishedExtent)      {}
func (ignoringObserver) OnExtentDrop(catalog.ExtentKey)              {}
func (ignoringObserver) OnStageClose(uint64, uint64, []model.Extent) {}
func (ignoringObserver) OnCollectionDue()                            {}
func (ignoringObserver) OnExpiryChange(int64)                        {}
