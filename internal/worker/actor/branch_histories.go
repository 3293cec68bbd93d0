package actor

import (
	"slices"

	"gitfleet/internal/git/merge"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/worker/layer"
)

const (
	// An actor keeps the histories of the branches of its last landings, within both limits.
	maxHistoryCount = 256
	maxHistoryBytes = 14 << 20
)

type branchHistory struct {
	branch  string
	history *merge.History
}

// historyCache is what an actor keeps between two batches. The newest entry is first.
type historyCache struct {
	entries []branchHistory
	size    int64
}

func (c *historyCache) getSize() int64 {
	if c == nil {
		return 0
	}
	return c.size
}

// branchHistories provides the merge.History of each branch to one batch. It takes the actor's cache
// while it uses it, and advances that only to committed tips, because the batch may never commit.
type branchHistories struct {
	actor         *actor
	committedRefs layer.Refs
	cache         *historyCache
	// overlays follow the tips within the batch.
	overlays map[string]*merge.History
}

func (h *branchHistories) acquireCache() {
	if h.cache == nil {
		h.cache, h.overlays = h.actor.histories.Swap(nil), map[string]*merge.History{}
	}
	if h.cache == nil {
		h.cache = new(historyCache)
	}
}

// advanceHistory returns the history of tip, the current value of branch.
func (h *branchHistories) advanceHistory(store *odb.Store, walker *revwalk.Walker, branch string, tip odb.Location) (*merge.History, error) {
	h.acquireCache()
	if h.overlays[branch] == nil {
		committed := h.cache.useHistory(branch)
		ref, _ := h.committedRefs.Find(branch)
		if committedTip, found := store.Find(ref.ID); found {
			if err := committed.Advance(store, walker, committedTip); err != nil {
				return nil, err
			}
		}
		h.overlays[branch] = committed.NewOverlay()
	}
	return h.overlays[branch], h.overlays[branch].Advance(store, walker, tip)
}

// useHistory makes the history of branch, which may be new, the first entry.
func (c *historyCache) useHistory(branch string) *merge.History {
	entry := branchHistory{branch, new(merge.History)}
	if index := slices.IndexFunc(c.entries, func(other branchHistory) bool { return other.branch == branch }); index >= 0 {
		entry = c.entries[index]
		c.entries = slices.Delete(c.entries, index, index+1)
	}
	c.entries = slices.Insert(c.entries, 0, entry)
	return entry.history
}

// release returns the cache to the actor, also after a failure, so that a repeated batch continues the indexing.
func (h *branchHistories) release() {
	if h.cache == nil {
		return
	}
	kept := new(historyCache)
	for _, entry := range h.cache.entries {
		if size := kept.size + entry.history.GetSize(); size <= maxHistoryBytes && len(kept.entries) < maxHistoryCount {
			kept.entries, kept.size = append(kept.entries, entry), size
		}
	}
	h.actor.histories.Store(kept)
}
