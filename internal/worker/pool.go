// Package worker runs repository actors in child processes, each in a 128 MB cgroup.
//
// Pool is the node's side and Run the child's. A repository's calls go to the shared
// worker that its id hashes to. A call that does not fit there (see package quota) is repeated
// in a worker that runs nothing else, and an actor that does not fit moves to one. Workers only
// cache and compute, so any call can be repeated after a worker has died.
//
// The subpackages hold what runs in a worker (actor, content, layer, repodb), the calls between a
// node and its workers (actorapi) and the memory limit (cgroup). Work on Git objects belongs there.
package worker

import (
	"cmp"
	"context"
	"log/slog"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/durable"
	"gitfleet/internal/worker/cgroup"
)

// Config configures a Pool.
type Config struct {
	DataDirectory string
	// ExtentDirectories receive the files that workers write for the node's chunk cache and file store.
	ExtentDirectories chunkcache.WriterDirectories
	// Mux serves the methods that workers call on their node.
	Mux *transport.Mux
	// Counts is a result of ComputeCounts.
	Counts Counts
	// ActorsPerWorker limits the actors of a worker; with 0 only the byte budget does.
	// With 1, no two repositories are served in the same cgroup at the same time.
	ActorsPerWorker int
	// Cgroups is nil to run on byte budgets alone.
	Cgroups *cgroup.Hierarchy
	// KeepsPriority leaves exclusive workers at the priority of the node. It is for tests that share cores
	// with other tests, which would starve those workers. See journal/design/flaky-tests.md.
	KeepsPriority bool
}

// Pool is the set of a node's workers. It is safe for concurrent use.
type Pool struct {
	supervisor *supervisor
	shared     *sharedSet
	// dedicated is nil unless ActorsPerWorker is 1. The shared workers then only serve
	// the methods that use no actor.
	dedicated *dedicatedWorkers
	exclusive *exclusiveWorkers
	queues    exclusiveQueues
	moved     *movedActors
}

// NewPool starts the shared workers.
func NewPool(config Config) (*Pool, error) {
	base := settings{
		DataDirectory: config.DataDirectory, SpillDirectory: filepath.Join(config.DataDirectory, "spill"),
		ExtentDirectories: config.ExtentDirectories, MaxActors: config.ActorsPerWorker,
	}
	if err := cmp.Or(durable.RemoveTemporaryDirectories(base.SpillDirectory+".quarantine", base.SpillDirectory), os.MkdirAll(base.SpillDirectory, 0o700)); err != nil {
		return nil, err
	}
	if config.Cgroups != nil && isInMemory(config.DataDirectory) {
		slog.Warn("the data directory is on tmpfs: files count against the memory limit of the worker that wrote them, which may be killed; use a disk or --cgroup=off",
			"data_dir", config.DataDirectory)
	}
	registerCostMethods(config.Mux)
	p := &Pool{
		supervisor: &supervisor{mux: config.Mux, cgroups: config.Cgroups},
		queues:     newExclusiveQueues(config.Counts.longCalls),
		moved:      newMovedActors(),
	}
	p.exclusive = &exclusiveWorkers{supervisor: p.supervisor, settings: base, maxCount: config.Counts.Exclusive, keepsPriority: config.KeepsPriority}
	p.exclusive.settings.Exclusive, p.exclusive.settings.MaxActors = true, 0

	if config.Counts.Dedicated > 0 {
		p.dedicated = newDedicatedWorkers(p.supervisor, base, config.Counts.Dedicated)
	}
	var err error
	if p.shared, err = startSharedSet(p.supervisor, base, config.Counts); err != nil {
		p.Close()
		return nil, err
	}
	p.exclusive.startSpare()
	return p, nil
}

func isInMemory(directory string) bool {
	var fileSystem unix.Statfs_t
	return unix.Statfs(directory, &fileSystem) == nil && fileSystem.Type == unix.TMPFS_MAGIC
}

// Close stops the workers and removes their cgroups. Calls fail with status.Unavailable.
func (p *Pool) Close() {
	p.shared.stop()
	p.supervisor.close()
	p.moved.StopAllGoroutines()
}

// Evict frees the memory of the actors of repos in the background. Correctness does not depend on it.
func (p *Pool) Evict(repos ...model.RepoID) {
	reposBySlot := make(map[*slot][]model.RepoID)
	for _, repo := range repos {
		if moved, found := p.moved.Invalidate(repo); found && moved.key == repo.GetKey().Repository {
			p.exclusive.cancelReservation(moved)
		}
		owner := &p.shared.getWorker(repo, true).slot
		if p.dedicated != nil {
			owner = p.dedicated.markUnused(repo)
		}
		if owner != nil {
			reposBySlot[owner] = append(reposBySlot[owner], repo)
		}
	}
	for owner, evicted := range reposBySlot {
		if current := owner.current.Load(); current.isConnected() {
			go func() { _, _ = evictMethod.Call(context.Background(), current.conn, &evictRequest{Repos: evicted}) }()
		}
	}
}
