package merge

import (
	"bytes"
	"hash/maphash"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/revwalk"
)

const (
	// MaxCommitsBehind is how many commits a branch may have gained since the base of a rebase.
	MaxCommitsBehind = 200_000
	// A History is rebuilt once it has spareCommitCount commits more than four times the depth that was searched.
	spareCommitCount = 1024
	// historyKeyBytes is the memory of one element of History.keys.
	historyKeyBytes = 24
	// mergeKey is in History.keys if a merge commit is indexed.
	mergeKey = 0
)

var errTooFarBehind = NewLimitRefusal("the commits are more than %d commits behind the branch; pull first", MaxCommitsBehind)

// The keys of a History are 64-bit hashes with secret seeds, so a client cannot construct a collision.
var commitSeed, originSeed = maphash.MakeSeed(), maphash.MakeSeed()

// History indexes the newest commits of a branch and the commits that they were replayed from, so
// that the cost of a rebase does not grow with the distance to its base. It caches only what follows
// from its tip's id. It stays valid after an error, and is not safe for concurrent use.
// The zero value is empty.
type History struct {
	tip  object.ID
	keys map[uint64]struct{}
	// older indexes the commits behind those of keys. If it is nil, they start at frontier.
	older    *History
	frontier []frontierCommit
	// commitCount is the number of commits in keys, and searchedDepth the most generations that a search has needed.
	commitCount, searchedDepth int
}

type frontierCommit struct {
	id         object.ID
	generation uint32
}

// NewOverlay returns a History that follows commits beyond those of h without adding them to h.
// It is valid until h advances.
func (h *History) NewOverlay() *History {
	return &History{tip: h.tip, keys: map[uint64]struct{}{}, older: h}
}

// GetSize returns the approximate memory of h in bytes.
func (h *History) GetSize() int64 { return int64(len(h.keys)) * historyKeyBytes }

// Advance makes h the history of tip.
func (h *History) Advance(store *odb.Store, walker *revwalk.Walker, tip odb.Location) error {
	tipID := store.GetID(tip)
	if tipID == h.tip {
		return nil
	}
	added, isExtension, err := h.listAddedCommits(store, walker, tip)
	if !isExtension {
		*h = History{tip: tipID, keys: map[uint64]struct{}{}, frontier: []frontierCommit{{tipID, store.GetCommit(tip).Generation}}}
		return err
	}
	var keys []uint64
	for _, commit := range added {
		keys, err = appendKeys(keys, store, commit)
		if err != nil {
			return err
		}
	}
	h.addKeys(keys, len(added))
	h.tip = tipID
	return nil
}

// listAddedCommits returns the commits between h.tip and tip. isExtension is false if tip does not
// descend from h.tip, or if indexing them is not worth its time and memory.
func (h *History) listAddedCommits(store *odb.Store, walker *revwalk.Walker, tip odb.Location) (added []odb.Location, isExtension bool, err error) {
	oldTip, found := store.Find(h.tip)
	if !found {
		return nil, false, nil
	}
	maxCount := min(4*h.searchedDepth+spareCommitCount, MaxCommitsBehind) - h.commitCount
	oldGeneration := store.GetCommit(oldTip).Generation
	err = walker.WalkCommits(&revwalk.Range{Include: []odb.Location{tip}}, func(commit odb.Location) (bool, error) {
		switch {
		case commit == oldTip:
			isExtension = true
			return false, nil
		case store.GetCommit(commit).Generation <= oldGeneration:
			maxCount = 0 // A merge has brought in older commits, which may be many.
		}
		added = append(added, commit)
		return len(added) <= maxCount, nil
	})
	return added, isExtension && len(added) <= maxCount && err == nil, err
}

func (h *History) addKeys(keys []uint64, commitCount int) {
	for _, key := range keys {
		h.keys[key] = struct{}{}
	}
	h.commitCount += commitCount
}

func appendKeys(keys []uint64, store *odb.Store, commit odb.Location) ([]uint64, error) {
	content, err := store.Read(commit)
	if err != nil {
		return nil, err
	}
	defer store.GetAccount().Uncharge(int64(len(content)))
	keys = append(keys, maphash.Comparable(commitSeed, store.GetID(commit)))
	if store.GetCommit(commit).CountParents() > 1 {
		keys = append(keys, mergeKey)
	}
	for _, origin := range parseOrigins(store.GetFormat(), content) {
		keys = append(keys, maphash.Comparable(originSeed, origin))
	}
	return keys, nil
}

// parseOrigins returns the ids of the first maxOriginCount origin headers of a commit,
// or none if its treeHeader does not name its tree.
func parseOrigins(format object.Format, content []byte) (origins []object.ID) {
	headers, _, _ := bytes.Cut(content, []byte("\n\n"))
	tree, _, _ := bytes.Cut(bytes.TrimPrefix(headers, []byte("tree ")), []byte("\n"))
	isCopy := false
	for line := range bytes.SplitSeq(headers, []byte("\n")) {
		if text, isTree := bytes.CutPrefix(line, []byte(treeHeader)); isTree {
			isCopy = bytes.Equal(text, tree)
		}
		if text, isOrigin := bytes.CutPrefix(line, []byte(originHeader)); isOrigin && len(origins) < maxOriginCount {
			if id, err := format.ParseID(text); err == nil {
				origins = append(origins, id)
			}
		}
	}
	if !isCopy {
		return nil
	}
	return origins
}

// indexRange indexes every commit that tip reaches and source does not, whatever its generation. h must be at tip.
func (h *History) indexRange(store *odb.Store, walker *revwalk.Walker, tip, source odb.Location) error {
	oldest := h
	for oldest.older != nil {
		oldest = oldest.older
	}
	commitCount := 0
	return walker.WalkCommits(&revwalk.Range{Include: []odb.Location{tip}, Exclude: []odb.Location{source}}, func(commit odb.Location) (bool, error) {
		commitCount++
		h.recordSearch(commitCount)
		if id := store.GetID(commit); !h.hasKey(maphash.Comparable(commitSeed, id)) {
			return true, oldest.indexCommit(store, walker, id)
		}
		return true, nil
	})
}

// deepen indexes every commit whose generation is at least minGeneration.
func (h *History) deepen(store *odb.Store, walker *revwalk.Walker, minGeneration uint32) error {
	if h.older != nil {
		return h.older.deepen(store, walker, minGeneration)
	}
	for index := 0; index < len(h.frontier); {
		next := h.frontier[index]
		if next.generation < minGeneration {
			index++
			continue
		}
		if !h.hasKey(maphash.Comparable(commitSeed, next.id)) {
			if err := h.indexCommit(store, walker, next.id); err != nil {
				return err
			}
		}
		h.frontier = slices.Delete(h.frontier, index, index+1)
	}
	return nil
}

// indexCommit adds a commit to h.keys and its parents to h.frontier.
func (h *History) indexCommit(store *odb.Store, walker *revwalk.Walker, id object.ID) error {
	if h.commitCount >= MaxCommitsBehind {
		return errTooFarBehind
	}
	commit, err := store.Locate(id)
	if err != nil {
		return err
	}
	keys, err := appendKeys(make([]uint64, 0, 2), store, commit)
	if err != nil {
		return err
	}
	parents, err := walker.AppendParents(make([]odb.Location, 0, 2), commit)
	if err != nil {
		return err
	}
	h.addKeys(keys, 1)
	for _, parent := range parents {
		h.frontier = append(h.frontier, frontierCommit{store.GetID(parent), store.GetCommit(parent).Generation})
	}
	return nil
}

func (h *History) hasKey(key uint64) bool {
	_, found := h.keys[key]
	return found || h.older != nil && h.older.hasKey(key)
}

// contains reports whether an indexed commit is id or was replayed from it.
func (h *History) contains(id object.ID) bool {
	return h.hasKey(maphash.Comparable(commitSeed, id)) || h.hasKey(maphash.Comparable(originSeed, id))
}

func (h *History) recordSearch(depth int) {
	for ; h != nil; h = h.older {
		h.searchedDepth = max(h.searchedDepth, depth)
	}
}
