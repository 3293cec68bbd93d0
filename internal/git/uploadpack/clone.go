package uploadpack

import (
	"slices"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
)

const (
	// A large pack has at least minLargePackObjects objects. For a full clone, the packs since
	// the previous large one also have maxUnstableObjects, or 1/largePackDivisor of the objects before them.
	minLargePackObjects = 256
	largePackDivisor    = 4
	maxUnstableObjects  = 4096
	// maxUnstableDeltaBytes bounds the objects that a shallow clone rebuilds from small packs.
	// Compressed, they fit in Repository.RebuiltEntries.
	maxUnstableDeltaBytes = 4 << 20
)

// selectDerivedObjects starts the selection of a clone, or of a fetch that unshallows one, with
// the part that it shares with other such requests. It returns nil if there is no such part.
func (e *exchange) selectDerivedObjects() (*derivedEntries, error) {
	isUnshallow := e.request.Deepen.Depth == protocol.InfiniteDepth && e.commits.Grafts.Len() > 0
	if len(e.commits.Exclude) > 0 && !isUnshallow || len(e.commits.Include) == 0 {
		return nil, nil
	}
	packCount := e.countStablePacks()
	if packCount == 0 {
		return nil, nil
	}
	tips, err := e.findStableTips(&e.commits, packCount)
	if err != nil {
		return nil, err
	}
	if tips.Len() == 0 {
		return e.selectBoundaryByDifference(packCount)
	}
	var grafts revwalk.Set
	for commit := range e.commits.Grafts.All() {
		if commit.Pack < packCount {
			grafts.Add(commit)
		}
	}
	if isUnshallow && grafts.Len() < e.commits.Grafts.Len() {
		return nil, nil // The derivation would send the client's trees again.
	}
	excludes, err := e.findStableTips(&revwalk.Range{Include: e.commits.Exclude, Grafts: e.commits.Grafts}, packCount)
	if err != nil {
		return nil, err
	}
	derived, err := e.deriveEntries(&tips, &excludes, &grafts, true)
	if derived != nil {
		e.selection.Objects.AddAll(&derived.objects)
	}
	return derived, err
}

// findStableTips returns the commits at which commits enters the first packCount packs. Links never lead
// to a newer pack, so all history behind them is in those packs.
func (e *exchange) findStableTips(commits *revwalk.Range, packCount int) (tips revwalk.Set, err error) {
	err = e.walker.WalkCommits(commits, func(commit odb.Location) (bool, error) {
		if commit.Pack < packCount {
			tips.Add(commit)
		}
		return commit.Pack >= packCount, nil
	})
	return tips, err
}

// countStablePacks returns the number of packs up to the last large one. Small pushes to
// this repository or its ancestors do not change them, so their derivations stay in use.
// A shallow clone has to rebuild the deltas that follow those packs, so for it a run of
// small packs also counts as large once its deltas add up to maxUnstableDeltaBytes.
func (e *exchange) countStablePacks() (packCount int) {
	isShallow, packs := e.commits.Grafts.Len() > 0, e.Store.ListPacks()
	var stableObjects, unstableObjects, deltaBytes int64
	for packIndex, stored := range packs {
		unstableObjects += int64(stored.Index.Len())
		if stored.Index.Len() >= minLargePackObjects && (isShallow || unstableObjects >= min(stableObjects/largePackDivisor, maxUnstableObjects)) {
			packCount, stableObjects, unstableObjects = packIndex+1, stableObjects+unstableObjects, 0
		}
	}
	for packIndex := packCount; isShallow && packIndex < len(packs); packIndex++ {
		for position := range packs[packIndex].Index.Len() {
			if entry := packs[packIndex].Index.GetEntry(position); entry.Kind.IsDelta() {
				deltaBytes += entry.Size
			}
		}
		if deltaBytes >= maxUnstableDeltaBytes {
			packCount, deltaBytes = packIndex+1, 0
		}
	}
	return packCount
}

// selectBoundaryByDifference handles a shallow clone that ends before the stable packs.
// It selects one boundary commit as the derived depth-1 clone of its nearest stable
// ancestor, minus and plus the objects in which they differ.
func (e *exchange) selectBoundaryByDifference(packCount int) (*derivedEntries, error) {
	// Only a depth without shallow lines guarantees that the wants reach every graft.
	grafts := slices.Collect(e.commits.Grafts.All())
	if len(grafts) == 0 || e.request.Deepen.Depth == 0 || len(e.request.Shallows) > 0 || e.request.Filter.Kind == protocol.OmitTrees {
		return nil, nil
	}
	ancestors := []odb.Location{grafts[0]}
	for ancestors[0].Pack >= packCount {
		var err error
		if ancestors, err = e.walker.AppendParents(ancestors[:0], ancestors[0]); len(ancestors) == 0 || err != nil {
			return nil, err
		}
	}
	var tips, repeated revwalk.Set
	tips.Add(ancestors[0])
	derived, err := e.deriveEntries(&tips, &revwalk.Set{}, &tips, false)
	if derived == nil {
		return nil, err
	}
	if err := repeated.UnmarshalBinary(derived.Repeated); err != nil {
		return nil, err
	}
	e.selection.Objects, _, err = e.walker.ReplaceCommit(&derived.objects, &repeated, ancestors[0], grafts[0], e.request.Filter)
	return derived, err
}

func (e *exchange) deriveEntries(tips, excludes, grafts *revwalk.Set, isCopiedWhole bool) (_ *derivedEntries, err error) {
	derivedKey := &DerivedPackKey{
		FilterKind:         e.request.Filter.Kind,
		BlobLimit:          e.request.Filter.BlobLimit,
		AllowsOffsetDeltas: e.request.OffsetDelta,
		AllowsThin:         e.allowsThinPack(),
	}
	for _, commits := range [...]*revwalk.Set{tips, excludes} {
		for commit := range commits.All() {
			derivedKey.PackCount = max(derivedKey.PackCount, commit.Pack+1)
		}
	}
	if derivedKey.Excludes, err = excludes.MarshalBinary(); err != nil {
		return nil, err
	}
	if derivedKey.Tips, derivedKey.Grafts, err = encodeSets(tips, grafts); err != nil {
		return nil, err
	}
	derived, err := e.environment.Derive(derivedKey)
	if derived == nil || err != nil {
		return nil, err
	}
	return newDerivedEntries(derived, &e.shared, isCopiedWhole)
}
