// Package actor does the Git work of repositories inside a worker process.
//
// An actor is the cached state of one repository: a short list of immutable versions.
// Every call names the committed version that it needs, so an actor that is missing,
// behind or ahead costs time and cannot give a wrong answer.
package actor

import (
	"sync/atomic"

	"golang.org/x/sync/singleflight"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

// Config configures a Host.
type Config struct {
	// DataDirectory contains the node's databases. SpillDirectory is for temporary files.
	DataDirectory  string
	SpillDirectory string
	// ExtentDirectories receive the files of new extents.
	ExtentDirectories chunkcache.WriterDirectories
	// Node serves the worker-to-node methods of actorapi and chunkcache.
	Node transport.Endpoint
	// WaitForOutput blocks while earlier responses occupy too much memory.
	WaitForOutput func()
	// WriteArchive builds the archives that the cluster caches.
	WriteArchive ArchiveWriter
	// Quota is nil in a worker that runs one call at a time.
	Quota *budget.Pool
	// MaxResidentBytes bounds the actors and inherited layers that stay in memory.
	MaxResidentBytes int64
	// MaxActors additionally bounds the number of actors, unless it is 0.
	MaxActors int
}

// Host runs the actors of one worker. It is safe for concurrent use.
type Host struct {
	dataDirectory string
	quota         *budget.Pool
	node          transport.Endpoint
	waitForOutput func()
	writeArchive  ArchiveWriter
	extents       *chunkcache.Client
	objects       *odb.Cache
	derived       *derivedCache
	resident      *residentSet
	extentPacks   extentPackCache
	indexFlight   singleflight.Group

	// A holder of ownLoads never waits for another worker, so ExportLayer, which
	// holders of layerLoads wait for, always makes progress.
	ownLoads    *scheduler.Queue
	layerLoads  *scheduler.Queue
	layerFlight singleflight.Group
	deltaBases  *deltaBaseCache
	checkpoints checkpointLocks

	deriveFlight    wait.Flights[[16]byte, *actorapi.DeriveResponse]
	deriveWaitCount atomic.Int32
	// isDedicated is set if a call keeps every other repository out of this worker.
	isDedicated bool
}

// NewHost returns a host without active actors.
func NewHost(config Config) *Host {
	objects := odb.NewCache(budget.ObjectCacheBytes, config.SpillDirectory)
	disk := diskspace.NewMonitor(config.SpillDirectory)
	objects.ReserveSpillBytes = func(size, heldBytes int64) error {
		return disk.ReserveTemporary(size, heldBytes, diskspace.SpillAllowanceBytes)
	}
	return &Host{
		dataDirectory: config.DataDirectory,
		quota:         config.Quota,
		isDedicated:   config.MaxActors == 1 && config.Quota != nil,
		node:          config.Node,
		waitForOutput: config.WaitForOutput,
		writeArchive:  config.WriteArchive,
		extents:       chunkcache.NewClient(config.Node, config.ExtentDirectories),
		objects:       objects,
		derived:       newDerivedCache(),
		resident:      newResidentSet(config, objects),
		ownLoads:      newLoadQueue("own-loads"),
		deltaBases:    newDeltaBaseCache(),
		layerLoads:    newLoadQueue("layer-loads"),
	}
}

// newLoadQueue leaves half of the loads to others while those of one repository wait for a large index.
func newLoadQueue(name string) *scheduler.Queue {
	return scheduler.NewQueue(scheduler.Config{Name: name, Capacity: budget.MaxLoads, Share: budget.MaxLoads / 2, MaxWaiting: scheduler.Unlimited})
}

// requireExclusive fails with status.NeedsExclusive in a shared worker.
func (h *Host) requireExclusive(reason string) error {
	if h.quota == nil {
		return nil
	}
	return status.Errorf(status.NeedsExclusive, "an exclusive worker is required: %s", reason)
}

// isTooLarge reports whether layers of size bytes need an exclusive worker.
func (h *Host) isTooLarge(size int64) bool { return h.quota != nil && size > budget.MaxLayerBytes }
