package housekeeping

import (
	"context"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// A collection replaces a repository's packs, from the oldest one with garbage, by one pack of the
// reachable objects. An inherited layer is immutable, so the repository loses its garbage in one of two ways:
//
//   - It absorbs the layer and all newer ones: their reachable objects and their refs become its own.
//   - It restricts the layers that it keeps to the history of one commit, and copies whatever else it
//     reaches in them, with all refs. So a large baseline stays shared.
//
// See journal/design/garbage-collection.md.

// Unless it is immediate, a collection absorbs layers only if that frees minAbsorbedGarbageBytes
// and copies at most copiedBytesPerGarbageByte times as much. So a chain of forks does not copy its history at each step.
// It assumes that each dependent of a layer copies as much of it. A layer with more than
// maxImmediateDependents is subject to that rule in an immediate collection too.
const (
	minAbsorbedGarbageBytes   = 256 << 10
	copiedBytesPerGarbageByte = 4
	maxImmediateDependents    = 16
)

// Collection is the input of a garbage collection.
type Collection struct {
	Store   *odb.Store
	Lineage model.Lineage
	// FirstPacks has the index in Store at which each ancestor's packs start, and then the repository's own.
	FirstPacks []int
	// Roots stay with their history. Those that are absent or hidden are ignored.
	Roots []object.ID
	// IsProtected selects further roots among the copies in the repository's own packs.
	IsProtected func(odb.Location) bool
	// Every object of the newest ProtectedLayerCount ancestors, which are unrestricted, is a root too.
	ProtectedLayerCount int
	// The result keeps between MinKeptCount and MaxKeptCount ancestors.
	MinKeptCount, MaxKeptCount int
	// DependentCounts has the number of repositories that read each ancestor after MinKeptCount, newest first.
	DependentCounts []int
	// IsImmediate makes every unreachable object invisible, whatever that costs.
	IsImmediate bool
	// Time is in Unix seconds. The protections of LFS objects that last beyond it apply.
	Time int64
	// OverridesProtections keeps those protections, but not their objects. A push that relies on one is then rejected.
	OverridesProtections bool
	// OpenChangeTable, which may be nil, lets the forks of one ancestor share a walk of its history.
	OpenChangeTable revwalk.ChangeTableOpener
}

// Plan is what a collection has to write.
type Plan struct {
	repack.Selection
	// Lineage is nil if it does not change.
	Lineage *model.Lineage
	// Garbage has one copy of each object that leaves the store. GarbageBytes is the size of all their copies.
	Garbage      revwalk.Set
	GarbageBytes int64
	// HidesInherited is set if objects of the kept ancestors may become hidden.
	HidesInherited bool
	// DefersGarbage is set if only a protection keeps some LFS object.
	DefersGarbage bool

	// packSizes is indexed like the store's packs.
	packSizes []packSize
	roots     *roots
	// lfsEntries has those that have to stay visible.
	lfsEntries revwalk.Set
}

type packSize struct{ reachableBytes, garbageBytes int64 }

// IsEmpty reports whether there is nothing to remove.
func (p *Plan) IsEmpty() bool { return p.GarbageBytes == 0 && !p.HidesInherited }

// ComputePlan selects what to keep.
func (c *Collection) ComputePlan(ctx context.Context) (*Plan, error) {
	walker := revwalk.NewWalker(c.Store, revwalk.NewContextMonitor(ctx))
	start, err := c.findRoots(ctx, walker)
	if err != nil {
		return nil, err
	}
	plan, err := c.planKeeping(ctx, c.MinKeptCount, walker, start)
	if err != nil {
		return nil, err
	}
	if keptCount := c.chooseKeptCount(plan); keptCount != c.MinKeptCount {
		return c.planKeeping(ctx, keptCount, walker, start)
	}
	return plan, nil
}

// chooseKeptCount takes the plan that keeps MinKeptCount ancestors.
func (c *Collection) chooseKeptCount(plan *Plan) int {
	chosen, endPack := c.MaxKeptCount, len(plan.packSizes)
	var copiedBytes, freedBytes int64
	for keptCount := c.MaxKeptCount - 1; keptCount >= c.MinKeptCount; keptCount-- {
		dependentCount := int64(c.DependentCounts[len(c.Lineage.Ancestors)-1-keptCount])
		hasGarbage := false
		for ; endPack > c.FirstPacks[keptCount]; endPack-- {
			size := plan.packSizes[endPack-1]
			copiedBytes += size.reachableBytes
			if endPack <= c.getFirstOwnPack() {
				duplicatedBytes := (dependentCount - 1) * size.reachableBytes
				copiedBytes += duplicatedBytes
				freedBytes += size.garbageBytes - duplicatedBytes
				hasGarbage = hasGarbage || size.garbageBytes > 0
			}
		}
		isWorthCopying := freedBytes >= max(minAbsorbedGarbageBytes, copiedBytes/copiedBytesPerGarbageByte)
		if hasGarbage && (isWorthCopying || c.IsImmediate && dependentCount <= maxImmediateDependents) {
			chosen, copiedBytes, freedBytes = keptCount, 0, 0
		}
	}
	return chosen
}

func (c *Collection) getFirstOwnPack() int { return c.FirstPacks[len(c.FirstPacks)-1] }

func (c *Collection) planKeeping(ctx context.Context, keptCount int, walker *revwalk.Walker, start *roots) (_ *Plan, err error) {
	lineage := c.Lineage
	lineage.Ancestors = slices.Clone(lineage.Ancestors[:keptCount])
	// The root of a restriction has to be in the kept ancestors.
	plan := &Plan{roots: start, HidesInherited: lineage.RestrictedCount > keptCount || len(lineage.Flattened) > 0}
	if c.IsImmediate && !plan.HidesInherited {
		if plan.HidesInherited, err = c.mayInheritGarbage(keptCount, walker, start); err != nil {
			return nil, err
		}
	}
	var inheritedCommits []odb.Location
	if plan.HidesInherited {
		inheritedCommits, err = findNewestCommitBefore(c.FirstPacks[keptCount], walker, start)
		if len(inheritedCommits) == 0 {
			lineage = model.Lineage{}
		} else {
			lineage = model.Lineage{Ancestors: lineage.Ancestors, RestrictedCount: keptCount, Root: new(c.Store.GetID(inheritedCommits[0]))}
		}
	} else {
		inheritedCommits, err = c.findCommitsOnlyBefore(c.FirstPacks[keptCount], walker, start)
	}
	if err != nil {
		return nil, err
	}
	reachable, err := c.selectReachable(plan, walker, start, inheritedCommits, lineage.TagList)
	if err != nil {
		return nil, err
	}
	var newRoot *odb.Location
	if plan.HidesInherited && len(inheritedCommits) > 0 {
		newRoot = &inheritedCommits[0]
	}
	if isSafe, err := c.selectLFSEntries(ctx, plan, walker, reachable, c.FirstPacks[len(lineage.Ancestors)], newRoot); err != nil {
		return nil, err
	} else if !isSafe {
		return c.planKeeping(ctx, 0, walker, start)
	}
	if plan.HidesInherited || keptCount < len(c.Lineage.Ancestors) {
		plan.Lineage = &lineage
	}
	plan.RestrictedPackCount = c.FirstPacks[lineage.RestrictedCount]
	c.selectCopies(plan, c.FirstPacks[len(lineage.Ancestors)], reachable)
	return plan, nil
}

// selectCopies divides the packs from firstPack. reachable has the oldest copy of each object that has
// to stay, unless that stays visible in the older packs anyway.
func (c *Collection) selectCopies(plan *Plan, firstPack int, reachable *revwalk.Set) {
	packs, firstUnrestrictedPack := c.Store.ListPacks(), c.FirstPacks[c.Lineage.RestrictedCount]
	plan.FirstPack, plan.packSizes = firstPack, make([]packSize, len(packs))
	var visited revwalk.Set
	for packIndex := firstPack; packIndex < len(packs); packIndex++ {
		size := &plan.packSizes[packIndex]
		for location := range iteratePack(c.Store, packIndex) {
			oldest, length := findOldest(c.Store, location), c.Store.GetEntry(location).Length
			switch isFirst := visited.Add(oldest); {
			case !plan.HidesInherited && firstUnrestrictedPack <= oldest.Pack && oldest.Pack < firstPack:
			case reachable.Contains(oldest) && isFirst:
				plan.Copies.Add(location)
				size.reachableBytes += length
			case !reachable.Contains(oldest) && !isLFSProtection(c.Store, location):
				plan.Garbage.Add(oldest)
				size.garbageBytes += length
			}
		}
		plan.GarbageBytes += size.garbageBytes
		if plan.GarbageBytes == 0 && plan.Lineage == nil {
			plan.FirstPack++
			plan.Copies = revwalk.Set{}
		}
	}
	if plan.HidesInherited {
		reachable.RemoveAll(&visited)
		plan.Copies.AddAll(reachable)
	}
}
