package merge

import (
	"cmp"
	"container/heap"
	"hash/maphash"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

const (
	// MaxCommitsBehind is how many generations a branch may have gained since the base of a landing.
	MaxCommitsBehind = 200_000
	// maxHistoryEntries bounds a search. A landing of one commit adds two entries: that commit, and its merge or copy.
	maxHistoryEntries = 2*MaxCommitsBehind + spareCount
	// A History that one search has filled still serves those with a later base, which may add spareEntries.
	// It is rebuilt at twice that excess.
	spareEntries = maxHistoryEntries / 32
	// A History is rebuilt once it spans spareCount generations more than four times the depth that was searched.
	spareCount = 1024
	// maxAdvanceCommits bounds the work of Advance, which unlike a search cannot resume after an error.
	maxAdvanceCommits = 4096
	// The memory of one element of History.entries and of History.frontier.
	historyEntryBytes, frontierCommitBytes = 24, 40
)

var errTooFarBehind = NewLimitRefusal("the commits are more than %d commits behind the branch; pull first", MaxCommitsBehind)

// The keys of a History are 64-bit hashes with a secret seed, so a client cannot construct a collision.
var historySeed = maphash.MakeSeed()

// History indexes the ancestors of a branch's tip and the commits that they were replayed from, so that the cost of
// a landing does not grow with the distance to its base. It reads older ancestors only when a search needs them.
// It caches only what follows from its tip's id, and keeps its progress after an error.
// It is not safe for concurrent use. The zero value is empty.
//
// The spine is a chain of ancestors that ends at the tip, in which each commit descends from the one before.
type History struct {
	tip           object.ID
	tipGeneration uint32
	entries       map[uint64]historyEntry
	// committed is set in an overlay, and has the ancestors that entries lacks. The later fields are then unused.
	committed *History
	// frontier has the ancestors that have been found but not read. None has a generation above readGeneration.
	frontier       frontierHeap
	readGeneration uint32
	// searchedDepth is the most generations that a search has needed.
	searchedDepth uint32
	virtualBases  virtualBaseCache
}

// historyEntry is what a History knows about one commit id.
type historyEntry struct {
	// joinGeneration is that of the oldest commit of the spine that reaches this one, or 0 if none is known to.
	// It is final once isRead is set. It equals the commit's own generation exactly if that is on the spine.
	joinGeneration uint32
	// isRead is set once the parents and the origins of this ancestor have entries.
	isRead bool
	// hasCopy is set if an ancestor was replayed from this commit.
	hasCopy bool
	// isCovered is set if this commit reaches every ancestor that has not been read. A commit cannot reach its own
	// copy, so hasCopy is then final for it and for its descendants.
	isCovered bool
}

func (e historyEntry) isAncestor() bool { return e.joinGeneration != 0 }

// hasLanded is the rule by which a landing skips a commit.
func (e historyEntry) hasLanded() bool { return e.isAncestor() || e.hasCopy }

type frontierCommit struct {
	id         object.ID
	generation uint32
}

// frontierHeap implements heap.Interface. The highest generation is first.
type frontierHeap []frontierCommit

func (h frontierHeap) Len() int           { return len(h) }
func (h frontierHeap) Less(i, j int) bool { return h[i].generation > h[j].generation }
func (h frontierHeap) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *frontierHeap) Push(value any)    { *h = append(*h, value.(frontierCommit)) }

func (h *frontierHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	if len(*h) < cap(*h)/4-spareCount {
		*h = slices.Clone(*h)
	}
	return nil
}

// NewOverlay returns a History that follows commits beyond those of h without adding them to h.
// It is valid until h advances.
func (h *History) NewOverlay() *History {
	return &History{tip: h.tip, tipGeneration: h.tipGeneration, entries: map[uint64]historyEntry{}, committed: h}
}

// GetSize returns the approximate memory of h in bytes.
func (h *History) GetSize() int64 {
	return int64(len(h.entries)*historyEntryBytes + len(h.frontier)*frontierCommitBytes + h.virtualBases.size)
}

// getRoot returns the History that has the frontier.
func (h *History) getRoot() *History { return cmp.Or(h.committed, h) }

func (h *History) getEntry(id object.ID) historyEntry {
	key := maphash.Comparable(historySeed, id)
	entry := h.getRoot().entries[key]
	if h.committed != nil {
		added := h.entries[key]
		entry.joinGeneration = cmp.Or(entry.joinGeneration, added.joinGeneration)
		entry.isRead, entry.hasCopy = entry.isRead || added.isRead, entry.hasCopy || added.hasCopy
	}
	return entry
}

func (h *History) updateEntry(id object.ID, update func(*historyEntry)) {
	key := maphash.Comparable(historySeed, id)
	entry := h.entries[key]
	update(&entry)
	h.entries[key] = entry
}

// addAncestor records that the commit of the spine with joinGeneration reaches commit.
func (h *History) addAncestor(store *odb.Store, commit odb.Location, joinGeneration uint32) {
	id := store.GetID(commit)
	h.updateEntry(id, func(entry *historyEntry) {
		if !entry.isAncestor() {
			heap.Push(&h.frontier, frontierCommit{id, store.GetCommit(commit).Generation})
		}
		entry.joinGeneration = min(cmp.Or(entry.joinGeneration, joinGeneration), joinGeneration)
	})
}

func (h *History) addOrigins(origins []object.ID) {
	for _, id := range origins {
		h.updateEntry(id, func(entry *historyEntry) { entry.hasCopy = true })
	}
}

// Advance makes h the history of tip.
func (h *History) Advance(store *odb.Store, walker *revwalk.Walker, tip odb.Location) error {
	tipID, tipGeneration := store.GetID(tip), store.GetCommit(tip).Generation
	if tipID == h.tip {
		return nil
	}
	added, err := h.listAddedCommits(store, walker, tip)
	if err != nil && !isRefusal(err) {
		return err
	}
	if len(added) == 0 {
		*h = History{tip: tipID, tipGeneration: tipGeneration, entries: map[uint64]historyEntry{}, readGeneration: tipGeneration}
		h.addAncestor(store, tip, tipGeneration)
		h.updateEntry(tipID, func(entry *historyEntry) { entry.isCovered = true })
		return nil
	}
	var origins []object.ID
	for _, commit := range added {
		commitOrigins, err := readOrigins(store, commit)
		if err != nil {
			return err
		}
		origins = append(origins, commitOrigins...)
	}
	for _, commit := range added {
		h.updateEntry(store.GetID(commit), func(entry *historyEntry) { entry.joinGeneration, entry.isRead = tipGeneration, true })
	}
	h.addOrigins(origins)
	h.tip, h.tipGeneration = tipID, tipGeneration
	return nil
}

// listAddedCommits returns the commits that tip adds to h.tip. It returns none if tip does not descend from h.tip,
// or if h is not worth its time and memory.
func (h *History) listAddedCommits(store *odb.Store, walker *revwalk.Walker, tip odb.Location) (added []odb.Location, err error) {
	root, tipGeneration := h.getRoot(), store.GetCommit(tip).Generation
	minGeneration := tipGeneration - min(tipGeneration, 4*root.searchedDepth+spareCount)
	oldTip, found := store.Find(h.tip)
	isUseful := found && tipGeneration > h.tipGeneration && root.readGeneration >= minGeneration &&
		len(root.entries) < maxHistoryEntries+2*spareEntries
	isExtension := false
	err = walker.WalkCommits(&revwalk.Range{Include: []odb.Location{tip}}, func(commit odb.Location) (bool, error) {
		id, generation := store.GetID(commit), store.GetCommit(commit).Generation
		isExtension = isExtension || commit == oldTip
		if !isUseful || h.getEntry(id).isAncestor() {
			return false, nil
		}
		if isUseful = generation >= minGeneration && len(added) < maxAdvanceCommits; !isUseful {
			return false, nil
		}
		if err := root.readDownTo(store, walker, generation); err != nil || h.getEntry(id).isAncestor() {
			return false, err
		}
		added = append(added, commit)
		return true, nil
	})
	if !isUseful || !isExtension || err != nil {
		return nil, err
	}
	return added, nil
}

// findEntry returns the entry of commit, in which joinGeneration is final.
func (h *History) findEntry(store *odb.Store, walker *revwalk.Walker, commit odb.Location) (historyEntry, error) {
	root, generation := h.getRoot(), store.GetCommit(commit).Generation
	depth := h.tipGeneration - min(h.tipGeneration, generation)
	if depth >= MaxCommitsBehind {
		return historyEntry{}, errTooFarBehind
	}
	root.searchedDepth = max(root.searchedDepth, depth)
	err := root.readDownTo(store, walker, generation)
	return h.getEntry(store.GetID(commit)), err
}

// readDownTo reads every ancestor whose generation is above generation.
func (h *History) readDownTo(store *odb.Store, walker *revwalk.Walker, generation uint32) error {
	for len(h.frontier) > 0 && h.frontier[0].generation > generation {
		commit, err := store.Locate(h.frontier[0].id)
		if err == nil {
			err = h.readAncestor(store, walker, commit, maxHistoryEntries)
		}
		if err != nil {
			return err
		}
		heap.Pop(&h.frontier) // The parents have lower generations, so commit is still first.
	}
	h.readGeneration = min(h.readGeneration, generation)
	return nil
}

// readAncestor adds the parents and origins of a commit of the frontier, all of whose children have been read.
func (h *History) readAncestor(store *odb.Store, walker *revwalk.Walker, commit odb.Location, maxEntries int) error {
	id, generation := store.GetID(commit), store.GetCommit(commit).Generation
	entry := h.getEntry(id)
	if entry.isRead {
		return nil
	}
	if len(h.entries) >= maxEntries {
		return errTooFarBehind
	}
	origins, originsErr := readOrigins(store, commit)
	parents, parentsErr := walker.AppendParents(make([]odb.Location, 0, 2), commit)
	if err := cmp.Or(originsErr, parentsErr); err != nil {
		return err
	}
	continuesSpine := entry.joinGeneration == generation
	for _, parent := range parents {
		if continuesSpine && store.GetCommit(parent).Generation == generation-1 {
			continuesSpine = false
			h.addAncestor(store, parent, generation-1)
		} else {
			h.addAncestor(store, parent, entry.joinGeneration)
		}
	}
	h.addOrigins(origins)
	h.updateEntry(id, func(entry *historyEntry) { entry.isRead = true })
	return nil
}

// coverCommit reads every ancestor that commit does not reach. Generations alone cannot bound that search, because a
// copy can have a lower one than its origin. It covers a whole chain of first parents, which later calls then meet.
func (h *History) coverCommit(store *odb.Store, walker *revwalk.Walker, commit odb.Location) error {
	root := h.getRoot()
	var chain []odb.Location
	for !h.getEntry(store.GetID(commit)).isCovered {
		chain = append(chain, commit)
		readErr := root.readDownTo(store, walker, store.GetCommit(commit).Generation)
		parents, parentsErr := walker.AppendParents(make([]odb.Location, 0, 2), commit)
		if err := cmp.Or(readErr, parentsErr); err != nil {
			return err
		}
		if len(parents) == 0 || h.getEntry(store.GetID(commit)).isAncestor() && store.GetCommit(parents[0]).Generation < root.readGeneration {
			if err := root.readAllExcept(store, walker, commit); err != nil {
				return err
			}
			break
		}
		commit = parents[0]
	}
	for _, commit := range chain {
		root.updateEntry(store.GetID(commit), func(entry *historyEntry) { entry.isCovered = true })
	}
	return nil
}

// readAllExcept reads every ancestor that excluded does not reach.
func (h *History) readAllExcept(store *odb.Store, walker *revwalk.Walker, excluded odb.Location) error {
	h.frontier = slices.DeleteFunc(h.frontier, func(next frontierCommit) bool { return h.getEntry(next.id).isRead })
	heap.Init(&h.frontier)
	unread := revwalk.Range{Exclude: []odb.Location{excluded}}
	for _, next := range h.frontier {
		commit, err := store.Locate(next.id)
		if err != nil {
			return err
		}
		unread.Include = append(unread.Include, commit)
	}
	return walker.WalkCommits(&unread, func(commit odb.Location) (bool, error) {
		return true, h.readAncestor(store, walker, commit, maxHistoryEntries+spareEntries)
	})
}
