package actor

import (
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/model"
)

// idleSweepInterval without a use makes the next sweep evict an entry. Only the owner's worker
// is told of a deletion, and elsewhere the entry would keep the deleted pack indexes on disk.
const idleSweepInterval = 3 * time.Minute

// Statistics describes the actors of a Host.
type Statistics struct {
	ActorCount      int
	ResidentBytes   int64
	ActivationCount int64
	EvictionCount   int64
}

// residentEntry holds either an actor or an inherited layer.
type residentEntry struct {
	actor *actor
	layer *sharedLayer
	size  int64
	// isIdle is set by a sweep and cleared by a use.
	isIdle bool
}

// residentSet keeps actors and inherited layers in one LRU order under one byte budget.
// Using an actor also refreshes its layers, so a layer is evicted only after the actors
// that refer to it. Eviction drops a reference and does no I/O; running calls keep theirs.
type residentSet struct {
	maxBytes  int64
	maxActors int
	// objects may use the part of maxBytes that the entries do not.
	objects *odb.Cache

	mutex sync.Mutex
	// An actor's key has Seq 0, which no inherited layer has.
	entries    *simplelru.LRU[model.Snapshot, *residentEntry]
	layerCount map[model.RepoID]int
	statistics Statistics
	// isSweepScheduled stays false while the set is empty, so that an idle worker has no timer.
	isSweepScheduled bool
}

func newResidentSet(maxBytes int64, maxActors int, objects *odb.Cache) *residentSet {
	set := &residentSet{maxBytes: maxBytes, maxActors: maxActors, objects: objects, layerCount: make(map[model.RepoID]int)}
	set.entries, _ = simplelru.NewLRU(math.MaxInt, set.subtractEntry) // Fails only for a size below 1.
	return set
}

func (s *residentSet) subtractEntry(key model.Snapshot, entry *residentEntry) {
	s.statistics.ResidentBytes -= entry.size
	if entry.actor != nil {
		s.statistics.ActorCount--
	} else if s.layerCount[key.Repo]--; s.layerCount[key.Repo] == 0 {
		delete(s.layerCount, key.Repo)
	}
}

func (s *residentSet) useEntry(key model.Snapshot) (*residentEntry, bool) {
	entry, found := s.entries.Get(key)
	if found {
		entry.isIdle = false
	}
	return entry, found
}

// getActor returns the actor of repo, which has no version yet if it was not resident.
func (s *residentSet) getActor(repo model.RepoID, ancestors []model.Snapshot) *actor {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	key := model.Snapshot{Repo: repo}
	entry, found := s.useEntry(key)
	if !found {
		entry = &residentEntry{actor: new(actor)}
		s.entries.Add(key, entry)
		s.statistics.ActorCount++
		s.statistics.ActivationCount++
		defer s.resizeEntry(entry, actorOverheadBytes)
	}
	for _, ancestor := range ancestors {
		s.useEntry(ancestor)
	}
	return entry.actor
}

// resizeActor records the size of an actor, unless it has been evicted.
func (s *residentSet) resizeActor(repo model.RepoID, resized *actor, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry, found := s.entries.Peek(model.Snapshot{Repo: repo}); found && entry.actor == resized {
		s.resizeEntry(entry, size)
	}
}

func (s *residentSet) getLayer(snapshot model.Snapshot) *sharedLayer {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if entry, found := s.useEntry(snapshot); found {
		return entry.layer
	}
	return nil
}

func (s *residentSet) addLayer(snapshot model.Snapshot, added *sharedLayer, size int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.entries.Remove(snapshot)
	entry := &residentEntry{layer: added}
	s.entries.Add(snapshot, entry)
	s.layerCount[snapshot.Repo]++
	s.resizeEntry(entry, size)
}

// resizeEntry evicts entries older than entry until the set is within its limits.
func (s *residentSet) resizeEntry(entry *residentEntry, size int64) {
	s.statistics.ResidentBytes += size - entry.size
	entry.size = size
	for s.statistics.ResidentBytes > s.maxBytes || s.maxActors > 0 && s.statistics.ActorCount > s.maxActors {
		_, oldest, _ := s.entries.GetOldest()
		if oldest == entry {
			break
		}
		if s.entries.RemoveOldest(); oldest.actor != nil {
			s.statistics.EvictionCount++
		}
	}
	s.objects.SetExtraBytes(max(0, s.maxBytes-s.statistics.ResidentBytes))
	s.scheduleSweep()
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
		if entry, _ := s.entries.Peek(key); entry.isIdle {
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
		s.entries.Remove(model.Snapshot{Repo: repo})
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

// GetStatistics returns the current counters.
func (h *Host) GetStatistics() Statistics {
	h.resident.mutex.Lock()
	defer h.resident.mutex.Unlock()
	return h.resident.statistics
}
