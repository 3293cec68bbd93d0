package multiraft

import (
	"context"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
)

// application implements core.Application: it runs the calls of one StateMachine in order, and has a goroutine only meanwhile.
type application struct {
	host         *Host
	shard        model.ShardID
	stateMachine StateMachine
	replica      *core.Replica

	leader, servingTerm, applied atomic.Uint64

	mutex sync.Mutex
	// tasks is bounded by the core's limit on unapplied bytes.
	tasks, spareTasks    []func()
	isRunning, isStopped bool
	// locations holds the applied entries from firstIndex on.
	firstIndex uint64
	locations  []wal.Location

	// install belongs to the last fetched snapshot.
	install func() error
	// cancelCheckpoint ends the last checkpoint and waits until it has been reported.
	cancelCheckpoint func()

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

func newApplication(host *Host, stateMachine StateMachine, applied uint64) *application {
	a := &application{host: host, stateMachine: stateMachine, firstIndex: applied + 1, cancelCheckpoint: func() {}}
	a.applied.Store(applied)
	a.ctx, a.cancel = context.WithCancel(host.ctx)
	return a
}

func (a *application) addTask(task func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isStopped {
		return
	}
	if a.tasks = append(a.tasks, task); !a.isRunning {
		a.isRunning = true
		a.goroutines.Add(1)
		a.host.applicationPool.Go(a)
	}
}

func (a *application) runTasks() {
	defer a.goroutines.Done()
	for batch := a.takeTasks(); len(batch) > 0; batch = a.takeTasks() {
		for _, task := range batch {
			task()
		}
		clear(batch)
	}
}

func (a *application) takeTasks() []func() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.tasks, a.spareTasks = a.spareTasks[:0], a.tasks
	a.isRunning = len(a.spareTasks) > 0
	return a.spareTasks
}

// stop waits for the remaining tasks of a closed replica.
func (a *application) stop() {
	a.cancel()
	a.mutex.Lock()
	a.isStopped = true
	a.mutex.Unlock()
	a.goroutines.Wait()
}

func (a *application) SetLeader(leader model.NodeID, servingTerm uint64) {
	a.host.changedShards.add(a.shard)
	a.leader.Store(uint64(leader))
	if a.servingTerm.Swap(servingTerm) < servingTerm {
		electionsWonTotal.Inc()
	}
}

func (a *application) StartApply(entries []core.CommittedEntry) {
	if slices.ContainsFunc(entries, func(entry core.CommittedEntry) bool { return entry.Data == nil }) {
		a.host.changedShards.add(a.shard)
	}
	a.addTask(func() {
		a.mutex.Lock()
		for _, entry := range entries {
			a.locations = append(a.locations, entry.Location)
		}
		a.mutex.Unlock()
		for _, entry := range entries {
			result := a.stateMachine.Apply(entry.Index, entry.Data)
			a.applied.Store(entry.Index)
			if entry.Proposal == nil {
				continue
			}
			if entry.Data == nil { // The core refuses the next membership change until it knows of this one.
				a.host.executor.submit(func() { a.replica.ReportApplied(entry.Index) })
			}
			entry.Proposal.Complete(result, nil)
		}
		a.host.executor.submitQueueable(func() { a.replica.ReportApplied(entries[len(entries)-1].Index) })
	})
}

func (a *application) StartCheckpoint(position Position) {
	a.addTask(func() {
		save := a.stateMachine.BeginCheckpoint(position)
		ctx, cancel := context.WithCancel(a.ctx)
		done := make(chan struct{})
		a.cancelCheckpoint = func() {
			cancel()
			<-done
		}
		a.goroutines.Go(func() {
			defer close(done)
			defer cancel()
			startTime := time.Now()
			err := save(ctx)
			if err != nil && ctx.Err() == nil {
				checkpointErrorsTotal.Inc()
			}
			checkpointSeconds.Observe(time.Since(startTime).Seconds())
			a.dropTruncatedLocations()
			a.host.executor.submit(func() { a.replica.ReportCheckpoint(err) })
		})
	})
}

func (a *application) StartFetch(from model.NodeID) {
	a.addTask(func() {
		a.goroutines.Go(func() {
			position, install, err := a.stateMachine.FetchSnapshot(a.ctx, from)
			a.install = func() error {
				a.resetLocations(position.Index)
				return install()
			}
			a.host.executor.submit(func() { a.replica.ReportFetch(position, err) })
		})
	})
}

func (a *application) StartInstall() {
	a.addTask(func() {
		a.cancelCheckpoint()
		err := a.install()
		if a.install = nil; err == nil {
			a.applied.Store(a.firstIndex - 1)
			snapshotsTotal.Inc()
		}
		a.host.executor.submit(func() { a.replica.ReportInstall(err) })
	})
}

func (a *application) findLocation(index uint64) (wal.Location, bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if index < a.firstIndex || index-a.firstIndex >= uint64(len(a.locations)) {
		return wal.Location{}, false
	}
	return a.locations[index-a.firstIndex], true
}

func (a *application) resetLocations(applied uint64) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.firstIndex, a.locations = applied+1, nil
}

func (a *application) dropTruncatedLocations() {
	start, _ := a.host.log.GetRange()
	a.mutex.Lock()
	defer a.mutex.Unlock()
	count := sort.Search(len(a.locations), func(i int) bool { return a.locations[i].Offset >= start })
	a.firstIndex += uint64(count)
	a.locations = append([]wal.Location(nil), a.locations[count:]...)
}
