package actor

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// idleSweepInterval without a use makes the next sweep evict an entry. Only the owner's worker
// is told of a deletion, and elsewhere the entry would keep the deleted pack indexes on disk.
const idleSweepInterval = 3 * time.Minute

// An actor from largeActorBytes displaces hundreds of others.
const largeActorBytes = 512 << 10

// Statistics describes the actors of a Host.
type Statistics struct {
	ActorCount      int
	ResidentBytes   int64
	ActivationCount int64
	EvictionCount   int64
}

// residentEntry holds an actor, an inherited layer, or the merged inheritance that ends with that layer.
type residentEntry struct {
	actor  *actor
	layer  *sharedLayer
	merged *inheritance
	size   int64
	// isIdle is set by a sweep and cleared by a use.
	isIdle bool
	// pinCount counts the running calls that use the entry.
	pinCount int
}

// getLargeBytes returns the size of a large actor, or 0.
func (e *residentEntry) getLargeBytes() int64 {
	if e.actor == nil || e.size < largeActorBytes {
		return 0
	}
	return e.size
}

// residentSet keeps actors and inherited layers in one LRU order under one byte budget.
// Using an actor also refreshes its layers, so a layer is evicted only after the actors
// that refer to it. Eviction drops a reference and does no I/O. It skips pinned entries,
// whose memory it could not free.
type residentSet struct {
	maxBytes  int64
	maxActors int
	// isShared refuses entries beyond maxBytes, and lends the unused part to objects.
	isShared bool
	objects  *odb.Cache

	mutex sync.Mutex
	// An actor's key has Seq 0, which no inherited layer has.
	entries    *simplelru.LRU[model.LayerID, *residentEntry]
	layerCount map[model.RepoID]int
	statistics Statistics
	// largeBytes is the sum of getLargeBytes.
	largeBytes int64
	// isSweepScheduled stays false while the set is empty, so that an idle worker has no timer.
	isSweepScheduled bool
}

func newResidentSet(config Config, objects *odb.Cache) *residentSet {
	set := &residentSet{
		maxBytes: config.MaxResidentBytes, maxActors: config.MaxActors, isShared: config.Quota != nil,
		objects: objects, layerCount: make(map[model.RepoID]int),
	}
	set.entries, _ = simplelru.NewLRU(math.MaxInt, set.subtractEntry) // Fails only for a size below 1.
	return set
}

func (s *residentSet) subtractEntry(key model.LayerID, entry *residentEntry) {
	s.statistics.ResidentBytes -= entry.size
	s.largeBytes -= entry.getLargeBytes()
	entry.layer, entry.merged = nil, nil // A running call may still refer to entry.
	if entry.actor != nil {
		s.statistics.ActorCount--
	} else if s.layerCount[key.Repo]--; s.layerCount[key.Repo] == 0 {
		delete(s.layerCount, key.Repo)
	}
}

func (s *residentSet) useEntry(key model.LayerID) (*residentEntry, bool) {
	entry, found := s.entries.Get(key)
	if found {
		entry.isIdle = false
	}
	return entry, found
}

// pinEntry keeps entry until the end of the call that ctx belongs to, if any.
func pinEntry(ctx context.Context, entry *residentEntry) {
	if c, found := ctx.Value(callKey{}).(*call); found {
		entry.pinCount++
		c.pinned = append(c.pinned, entry)
	}
}

func (s *residentSet) unpinEntries(c *call) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range c.pinned {
		entry.pinCount--
	}
}

// pinActor returns the actor of repo, which has no version yet if it was not resident.
func (s *residentSet) pinActor(ctx context.Context, repo model.RepoID, ancestors []model.LayerID) *actor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := model.LayerID{Repo: repo}
	entry, found := s.useEntry(key)
	if !found {
		entry = &residentEntry{actor: new(actor)}
		s.entries.Add(key, entry)
		s.statistics.ActorCount++
		s.statistics.ActivationCount++
		s.scheduleSweep()
	}
	pinEntry(ctx, entry)
	for _, ancestor := range ancestors {
		pinEntry(ctx, s.getLayerEntry(ancestor))
	}
	return entry.actor
}

// pinLayer returns the layer at snapshot, or nil. It also pins a layer that addLayer adds later.
func (s *residentSet) pinLayer(ctx context.Context, layerID model.LayerID) *sharedLayer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.getLayerEntry(layerID)
	pinEntry(ctx, entry)
	return entry.layer
}

// getLayerEntry returns an entry whose layer may be nil.
func (s *residentSet) getLayerEntry(layerID model.LayerID) *residentEntry {
	entry, found := s.useEntry(layerID)
	if !found {
		entry = new(residentEntry)
		s.entries.Add(layerID, entry)
		s.layerCount[layerID.Repo]++
		s.scheduleSweep()
	}
	return entry
}

// resizeActor records the size of an actor, unless it has been evicted.
func (s *residentSet) resizeActor(repo model.RepoID, resized *actor, size int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := model.LayerID{Repo: repo}
	if entry, found := s.entries.Peek(key); found && entry.actor == resized {
		return s.resizeEntry(key, entry, size)
	}
	return nil
}

func (s *residentSet) removeActor(repo model.RepoID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries.Remove(model.LayerID{Repo: repo})
}

func (s *residentSet) addLayer(layerID model.LayerID, added *sharedLayer, size int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry := s.getLayerEntry(layerID)
	entry.layer, entry.merged = added, nil
	return s.resizeEntry(layerID, entry, size)
}

func (s *residentSet) addMergedInheritance(merged *inheritance, size int64) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := merged.lineage.Ancestors[len(merged.lineage.Ancestors)-1]
	entry := s.getLayerEntry(key)
	entry.layer, entry.merged = nil, merged
	return s.resizeEntry(key, entry, size)
}

// findMergedInheritance returns the inheritance of lineage if a resident one has the same layers and refs, or nil.
func (s *residentSet) findMergedInheritance(lineage model.Lineage) *inheritance {
	if len(lineage.Ancestors) == 0 {
		return nil
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	entry, found := s.useEntry(lineage.Ancestors[len(lineage.Ancestors)-1])
	if !found || entry.merged == nil {
		return nil
	}
	merged := *entry.merged
	if merged.lineage.RestrictedCount != lineage.RestrictedCount || !slices.Equal(merged.lineage.Ancestors, lineage.Ancestors) {
		return nil
	}
	merged.lineage = lineage
	return &merged
}

// resizeEntry evicts other entries until the set is within its limits. If pinned entries leave
// no room in a shared worker, it evicts entry and fails.
func (s *residentSet) resizeEntry(key model.LayerID, entry *residentEntry, size int64) (err error) {
	s.statistics.ResidentBytes += size - entry.size
	s.largeBytes -= entry.getLargeBytes()
	entry.size = size
	s.largeBytes += entry.getLargeBytes()
	s.evictLargeActors(entry)
	for remainingCount := s.entries.Len(); remainingCount > 0 && s.isOverLimit(); remainingCount-- {
		oldestKey, oldest, _ := s.entries.GetOldest()
		if oldest == entry || oldest.pinCount > 0 {
			s.entries.Get(oldestKey)
		} else if s.entries.RemoveOldest(); oldest.actor != nil {
			s.statistics.EvictionCount++
		}
	}
	if !s.isShared {
		return nil
	}
	if s.statistics.ResidentBytes > s.maxBytes {
		s.entries.Remove(key)
		err = status.Errorf(status.NeedsExclusive, "running calls use all %d bytes for actors", s.maxBytes)
	}
	s.objects.SetExtraBytes(max(0, s.maxBytes-s.statistics.ResidentBytes))
	return err
}

// evictLargeActors makes room at the expense of large actors while they hold more than half of a shared
// worker. In LRU order alone, a cycle through a few of them would evict all other repositories.
func (s *residentSet) evictLargeActors(kept *residentEntry) {
	hasExcess := func() bool {
		return s.isShared && s.largeBytes > s.maxBytes/2 && s.statistics.ResidentBytes > s.maxBytes
	}
	if !hasExcess() {
		return
	}
	for _, key := range s.entries.Keys() {
		if entry, _ := s.entries.Peek(key); hasExcess() && entry != kept && entry.pinCount == 0 && entry.getLargeBytes() > 0 {
			s.entries.Remove(key)
			s.statistics.EvictionCount++
		}
	}
}

func (s *residentSet) isOverLimit() bool {
	return s.statistics.ResidentBytes > s.maxBytes || s.maxActors > 0 && s.statistics.ActorCount > s.maxActors
}

func (s *residentSet) scheduleSweep() {
	if !s.isSweepScheduled && s.entries.Len() > 0 {
		s.isSweepScheduled = true
		time.AfterFunc(idleSweepInterval, s.sweepIdleEntries)
	}
}

// sweepIdleEntries evicts the entries that were not used since the previous sweep.
func (s *residentSet) sweepIdleEntries() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, key := range s.entries.Keys() {
		if entry, _ := s.entries.Peek(key); entry.isIdle && entry.pinCount == 0 {
			s.entries.Remove(key)
		} else {
			entry.isIdle = true
		}
	}
	s.isSweepScheduled = false
	s.scheduleSweep()
}

// Evict drops the actors and the inherited layers of repos.
func (h *Host) Evict(repos []model.RepoID) {
	s := h.resident
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, repo := range repos {
		s.entries.Remove(model.LayerID{Repo: repo})
		if s.layerCount[repo] == 0 {
			continue
		}
		for _, key := range s.entries.Keys() {
			if key.Repo == repo {
				s.entries.Remove(key)
			}
		}
	}
}

// EvictAll drops every actor and inherited layer.
func (h *Host) EvictAll() {
	h.resident.mutex.Lock()
	defer h.resident.mutex.Unlock()
	h.resident.entries.Purge()
}

// GetStatistics returns the current counters.
func (h *Host) GetStatistics() Statistics {
	h.resident.mutex.Lock()
	defer h.resident.mutex.Unlock()
	return h.resident.statistics
}
