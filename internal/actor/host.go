// Package actor does the Git work of repositories inside a worker process.
//
// An actor is the cached state of one repository: a short list of immutable versions.
// Every call names the committed version that it needs, so an actor that is missing,
// behind or ahead costs time and cannot give a wrong answer.
package actor

import (
	"context"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"gitfleet/internal/chunkcache"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/model"
	"gitfleet/internal/status"
	"gitfleet/internal/transport"
)

// Budgets of one worker, in addition to Config.MaxResidentBytes.
const (
	objectCacheBytes  = 12 << 20
	maxTransientBytes = 24 << 20
	// maxConcurrentLoads bounds the reads of a repository's own state, and separately the
	// requests for inherited layers, so that a burst of activations cannot exhaust memory.
	maxConcurrentLoads = 8
)

// Config configures a Host.
type Config struct {
	// DataDirectory contains the node's databases. SpillDirectory is for temporary files.
	DataDirectory  string
	SpillDirectory string
	// Node serves the worker-to-node methods of actorapi and chunkcache.
	Node transport.Endpoint
	// WaitForOutput blocks while earlier responses occupy too much memory.
	WaitForOutput func()
	// Exclusive is set in a worker that runs one call at a time.
	Exclusive bool
	// MaxResidentBytes bounds the actors and inherited layers that stay in memory.
	MaxResidentBytes int64
	// MaxActors additionally bounds the number of actors, unless it is 0.
	MaxActors int
}

// Host runs the actors of one worker. It is safe for concurrent use.
type Host struct {
	dataDirectory string
	exclusive     bool
	node          transport.Endpoint
	waitForOutput func()
	blobs         *chunkcache.Client
	objects       *odb.Cache
	derived       *derivedCache
	resident      *residentSet
	inUse         inUseSet
	blobPacks     blobPackCache

	transientBytes *semaphore.Weighted
	// A holder of ownLoads never waits for another worker, so ExportLayer, which
	// holders of layerLoads wait for, always makes progress.
	ownLoads    *semaphore.Weighted
	layerLoads  *semaphore.Weighted
	layerFlight singleflight.Group
	deltaBases  *deltaBaseCache
	checkpoints checkpointLocks
}

// NewHost returns a host without active actors.
func NewHost(config Config) *Host {
	objects := odb.NewCache(objectCacheBytes, config.SpillDirectory)
	return &Host{
		dataDirectory:  config.DataDirectory,
		exclusive:      config.Exclusive,
		node:           config.Node,
		waitForOutput:  config.WaitForOutput,
		blobs:          chunkcache.NewClient(config.Node),
		objects:        objects,
		derived:        newDerivedCache(),
		resident:       newResidentSet(config.MaxResidentBytes, config.MaxActors, objects),
		inUse:          inUseSet{layers: make(map[model.Snapshot]inUseLayer)},
		transientBytes: semaphore.NewWeighted(maxTransientBytes),
		ownLoads:       semaphore.NewWeighted(maxConcurrentLoads),
		deltaBases:     newDeltaBaseCache(),
		layerLoads:     semaphore.NewWeighted(maxConcurrentLoads),
	}
}

// requireExclusive fails with status.NeedsExclusive in a shared worker.
func (h *Host) requireExclusive(reason string) error { return checkExclusive(h.exclusive, reason) }

func checkExclusive(exclusive bool, reason string) error {
	if exclusive {
		return nil
	}
	return status.Errorf(status.NeedsExclusive, "an exclusive worker is required: %s", reason)
}

// reserveBytes waits for a share of the memory budget of running calls. The holder must
// not call GetLayer or Derive, which may need this budget.
func (h *Host) reserveBytes(ctx context.Context, size int64) (release func(), err error) {
	size = min(size, maxTransientBytes)
	if err := h.transientBytes.Acquire(ctx, size); err != nil {
		return nil, err
	}
	h.waitForOutput()
	return func() { h.transientBytes.Release(size) }, nil
}
