package actor

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"reflect"
	"runtime"
	"slices"
	"sort"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

// reasonCollected is the UnpackError of a pack that was validated before a collection removed one of its dependencies.
const reasonCollected = protocol.CollectedObjectReason

// GetNextOrdinal implements actorapi.GetNextOrdinal.
func (h *Host) GetNextOrdinal(ctx context.Context, request *actorapi.StageRequest) (*actorapi.OrdinalResponse, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	return &actorapi.OrdinalResponse{Ordinal: getNextOrdinal(committed.own)}, nil
}

// collectGarbage writes the pack of a collection that keeps at most maxKeptCount ancestors.
func (h *Host) collectGarbage(ctx context.Context, stage *actorapi.StageRequest, committed *version, request *actorapi.CollectionRequest, maxKeptCount int) (*actorapi.StageResponse, error) {
	inherited, store := committed.inherited, committed.getStore(ctx)
	input := &housekeeping.Collection{
		Store: store, Lineage: inherited.lineage, Roots: listTargets(committed.refs), IsProtected: func(odb.Location) bool { return false },
		MinKeptCount: len(inherited.layers) - len(request.DependentCounts), MaxKeptCount: maxKeptCount,
		DependentCounts: request.DependentCounts, IsImmediate: request.IsImmediate, Time: request.Time / 1000, OpenChangeTable: h.newInheritedTableOpener(ctx, store, inherited),
	}
	input.FirstPacks = listFirstPacks(inherited)
	// An owner of release 0.5 would acknowledge a push that relies on an overridden protection.
	input.OverridesProtections = request.IsImmediate && stage.ClusterVersion >= model.ClusterVersion6
	if err := budget.FromContext(ctx).Spend(measurePacks(store.ListPacks()[input.FirstPacks[input.MinKeptCount]:]) / copySpeedup); err != nil {
		return nil, err
	}
	if !request.IsImmediate {
		if err := h.protectRecentObjects(ctx, input, stage, inherited, request); err != nil {
			return nil, err
		}
	}
	plan, err := input.ComputePlan(ctx)
	if err != nil || plan.IsEmpty() {
		return &actorapi.StageResponse{DefersGarbage: err == nil && plan.DefersGarbage}, err
	}
	work := &pendingPack{
		Compaction: committed.describeOwnPacks(max(plan.FirstPack, len(inherited.packs)), len(store.ListPacks())),
		Collection: &collection{OldLineage: inherited.lineage, NewLineage: plan.Lineage, Seq: stage.Repo.Seq, IsImmediate: request.IsImmediate},
	}
	if plan.Lineage != nil && !request.IsImmediate && !request.HasExpiredMark {
		work.Compaction.CopiedTargets = committed.selectCopiedTargets(stage, *plan.Lineage)
	}
	if forkPoint := stage.Repo.ForkPoint; forkPoint != nil && request.IsImmediate {
		if work.Collection.ForkPoint, err = plan.FindKeptAncestor(ctx, store, *forkPoint); err != nil {
			return nil, err
		}
	}
	// Before cluster version 4, stage.CopiedBytes included copied refs. So the part that may offset refs stays.
	var refBytes int64
	if !stage.HasSeparateRefCredit {
		refBytes = max(inherited.measureAddedRefs(committed.refs)-stage.CopiedRefBytes, 0)
	}
	copiedBytes := min(max(stage.CopiedBytes-refBytes, 0), stage.SizeBytes)
	keptCopiedBytes := plan.MarkInherited(store, len(inherited.packs), copiedBytes)
	inheritedBytes := copiedBytes
	if plan.Lineage != nil {
		inheritedBytes += measurePacks(inherited.packs)
	}
	if work.Pack, err = h.writeReachableObjects(ctx, stage, store, &plan.Selection, inheritedBytes); err != nil {
		return nil, err
	}
	keepsInherited := plan.Lineage == nil
	err = h.checkRewrite(ctx, committed, *cmp.Or(plan.Lineage, &inherited.lineage), plan.FirstPack, work.Pack, func(result *odb.Store) (bool, error) {
		work.Collection.CopiedBytes = keptCopiedBytes + plan.MeasureCopiedBytes(store, result) - copiedBytes
		if !keepsInherited && (request.IsImmediate || len(request.PinnedVersions) > 0) {
			if keepsInherited, err = input.KeepsInheritedObjects(ctx, plan, result); err != nil {
				return false, err
			}
			if !keepsInherited {
				work.Collection.FirstSeq = findFirstAffectedSeq(request, func(version actorapi.PinnedVersion) bool {
					return version.Lineage == nil || !h.keepsPinnedObjects(ctx, &stage.Repo, version.Seq, *version.Lineage, input, plan, result)
				})
			}
		}
		return plan.IsComplete(ctx, store, result)
	})
	if err != nil {
		return nil, err
	}
	if keepsInherited {
		work.Collection.FirstSeq = h.findFirstSeqWithGarbage(ctx, &stage.Repo, request, committed, input, plan)
	}
	response := newStageResponse(work)
	response.RemovedObjectCount, response.RemovedBytes = int64(plan.Garbage.Len()), plan.GarbageBytes
	response.DefersGarbage = plan.DefersGarbage
	return response, nil
}

// writeReachableObjects returns nil for an empty selection. The result is never a row extent, which Prepare could not read.
func (h *Host) writeReachableObjects(ctx context.Context, stage *actorapi.StageRequest, store *odb.Store, selection *repack.Selection, inheritedBytes int64) (*layer.Pack, error) {
	size := measureCopies(store, selection)
	if err := store.GetAccount().Spend(size / copySpeedup); err != nil || size == 0 {
		return nil, err
	}
	return h.writeMergedPack(ctx, stage, model.MaxInlinePackBytes, func(data, index io.Writer) error {
		return repack.Rewrite(ctx, store, selection, computeMergeLimits(stage, inheritedBytes), data, index)
	})
}

// measureCopies returns the size of the selected entries as measurePacks counts them.
func measureCopies(store *odb.Store, selection *repack.Selection) (size int64) {
	for location := range selection.Copies.All() {
		size += store.GetEntry(location).Length + mergeBytesPerObject
	}
	return size
}

func listTargets(refs layer.Refs) (ids []object.ID) {
	for ref := range refs.Iterate("") {
		ids = append(ids, ref.ID)
	}
	return ids
}

// openOwnLayer returns the repository's own layer at a retained seq, and a store of only its packs.
func (h *Host) openOwnLayer(ctx context.Context, state *model.RepoState, seq uint64) (*layer.Layer, *odb.Store, error) {
	own, err := h.loadOwnLayer(ctx, state.GetKey(), model.LayerID{Repo: state.ID, Seq: seq}, new(layer.Layer))
	if err != nil {
		return nil, nil, err
	}
	packs, err := h.openPacks(ctx, own.Packs)
	return own, odb.NewStore(state.Format, h.objects, packs), err
}

// findFirstAffectedSeq returns the seq that follows the last of request.PinnedVersions before the first affected one.
//
// Among consecutive versions with one lineage, each has the objects of the previous one, except those of a collection,
// whose model.CollectedVersions has the earlier versions anyway. So a binary search applies, but not to restored versions.
func findFirstAffectedSeq(request *actorapi.CollectionRequest, isAffected func(actorapi.PinnedVersion) bool) (firstSeq uint64) {
	for versions := request.PinnedVersions; len(versions) > 0; {
		candidates, count := versions[:1:1], 1
		for index := 1; index < len(versions) && versions[0].Lineage != nil && (request.RestoredSeq == 0 || versions[0].Seq >= request.RestoredSeq); index++ {
			if versions[index].Lineage == nil {
				continue // A later version answers for it.
			}
			if !reflect.DeepEqual(versions[index].Lineage, versions[0].Lineage) {
				break
			}
			candidates, count = append(candidates, versions[index]), index+1
		}
		index := sort.Search(len(candidates), func(index int) bool { return isAffected(candidates[index]) })
		if index > 0 {
			firstSeq = candidates[index-1].Seq + 1
		}
		if index < len(candidates) {
			break
		}
		versions = versions[count:]
	}
	return firstSeq
}

// keepsPinnedObjects reports whether plan, whose store is result, neither removes nor hides an object that the version at seq
// has with lineage. It returns false after any failure, which only counts too many forks.
func (h *Host) keepsPinnedObjects(ctx context.Context, state *model.RepoState, seq uint64, lineage model.Lineage,
	input *housekeeping.Collection, plan *housekeeping.Plan, result *odb.Store) bool {
	inherited, err := h.loadInheritance(ctx, state.Format, lineage)
	if err != nil || seq >= state.Seq {
		return false
	}
	_, own, err := h.openOwnLayer(ctx, state, seq)
	if err != nil {
		return false
	}
	store := h.newStore(inherited, own.ListPacks()).WithAccount(budget.FromContext(ctx))
	defer runtime.KeepAlive(store)
	for location := range plan.Garbage.All() {
		if _, found := store.FindHash(input.Store.GetHash(location)); found && !input.IsTagList(location) {
			return false
		}
	}
	// The own layer counts as a last ancestor: an object of it can be hidden instead of removed, if an ancestor has received a copy.
	pinned := &housekeeping.Collection{Store: store, Lineage: lineage, FirstPacks: append(listFirstPacks(inherited), len(store.ListPacks()))}
	isKept, err := pinned.KeepsInheritedObjects(ctx, new(housekeeping.Plan), result)
	return isKept && err == nil
}

// listFirstPacks returns housekeeping.Collection.FirstPacks.
func listFirstPacks(inherited *inheritance) (firstPacks []int) {
	for layerCount := range len(inherited.layers) + 1 {
		firstPacks = append(firstPacks, inherited.countPacks(layerCount))
	}
	return firstPacks
}

// findFirstSeqWithGarbage returns the first of request.PinnedSeqs that has an object of plan.Garbage, or state.Seq.
// It ignores the tag list, and returns the next seq if there is no other garbage.
func (h *Host) findFirstSeqWithGarbage(ctx context.Context, state *model.RepoState, request *actorapi.CollectionRequest, committed *version, input *housekeeping.Collection, plan *housekeeping.Plan) uint64 {
	store, ownPacks := committed.getStore(ctx), committed.own.Packs
	ownStore := odb.NewStore(state.Format, h.objects, store.ListPacks()[len(committed.inherited.packs):])
	// The ordinal of a pack of inherited objects is negative, and below those of all earlier packs.
	garbageOrdinal := int64(0)
	var garbage revwalk.Set
	for location := range plan.Garbage.All() {
		if input.IsTagList(location) {
			continue
		}
		garbage.Add(location)
		if ownCopy, found := ownStore.FindHash(store.GetHash(location)); found {
			garbageOrdinal = min(garbageOrdinal, ownPacks[ownCopy.Pack].Ordinal)
		}
	}
	if garbage.Len() == 0 {
		return state.Seq + 1
	}
	hasGarbage := func(seq uint64) bool {
		if seq >= state.Seq {
			return true
		}
		own, pinned, err := h.openOwnLayer(ctx, state, seq)
		if err != nil {
			return true // The pin may be gone. An early result only counts too many forks.
		}
		defer runtime.KeepAlive(pinned)
		if garbageOrdinal < 0 && (len(own.Packs) == 0 || own.Packs[0].Ordinal > garbageOrdinal) {
			return true // The version inherits what was copied later.
		}
		for location := range garbage.All() {
			if _, found := pinned.FindHash(store.GetHash(location)); found {
				return true
			}
		}
		return false
	}
	// A restored version can lack an object of the previous one without a collection, so the binary search does not apply to those.
	pinnedSeqs := request.PinnedSeqs
	for ; request.RestoredSeq > 0 && len(pinnedSeqs) > 0 && pinnedSeqs[0] <= request.RestoredSeq; pinnedSeqs = pinnedSeqs[1:] {
		if hasGarbage(pinnedSeqs[0]) {
			return pinnedSeqs[0]
		}
	}
	index := sort.Search(len(pinnedSeqs), func(index int) bool { return hasGarbage(pinnedSeqs[index]) })
	if index == len(pinnedSeqs) {
		return state.Seq
	}
	return min(pinnedSeqs[index], state.Seq)
}

// addCollection adds a finished collection to an empty effect builder, unless its input has been
// replaced, or a ref or a newer pack needs one of the removed objects.
func (d *effectBuilder) addCollection(ctx context.Context, work *pendingPack) error {
	if !bytes.Equal(layer.Encode(&work.Collection.OldLineage), layer.Encode(&d.inherited.lineage)) {
		return nil
	}
	collected := *d
	if _, isCurrent := collected.retirePacks(work.Compaction); !isCurrent {
		return nil
	}
	ordinal, newerPackCount := d.getOrdinalBeforePacks(), len(d.base.Packs)
	if retired := collected.effect.RetiredPacks; work.Compaction.PackCount > 0 {
		newerPackCount = len(d.base.Packs) - d.base.SearchPack(retired.End)
		if work.Collection.NewLineage == nil { // Otherwise the pack replaces the oldest one, and may have inherited objects.
			ordinal = retired.Start
		}
	}
	if work.Pack != nil {
		collected.addPack(work.Pack, ordinal)
	}
	collected.change.CopiedBytes, collected.change.ForkPoint = work.Collection.CopiedBytes, work.Collection.ForkPoint
	collected.change.CopiedTargets = work.Compaction.CopiedTargets
	if lineage := work.Collection.NewLineage; lineage != nil {
		if err := collected.replaceLineage(ctx, *lineage); err != nil {
			return err
		}
	}
	if err := collected.reloadStore(ctx); err != nil {
		return err
	}
	if isComplete, err := collected.isComplete(ctx, work.Collection, newerPackCount); !isComplete {
		return err
	}
	if isKept, err := housekeeping.KeepsLFSDependencies(ctx, d.store, collected.store, newerPackCount); !isKept {
		return err
	}
	// Absorbed layers may have objects that became unreachable too recently.
	collected.change.MayLeaveGarbage = work.Collection.NewLineage != nil && !work.Collection.IsImmediate
	collected.change.Collection = &model.CollectionChange{FirstSeq: work.Collection.FirstSeq, IsImmediate: work.Collection.IsImmediate}
	for _, inherited := range collected.inherited.packs {
		collected.change.Collection.InheritedBytes += inherited.Index.GetPackSize()
	}
	*d = collected
	return nil
}

// isComplete reports whether the store has every object that its newest packCount packs and the refs
// need, and every one that has to stay recoverable because a ref has named it during the collection.
func (d *effectBuilder) isComplete(ctx context.Context, finished *collection, packCount int) (_ bool, err error) {
	packs := d.store.ListPacks()
	for end := len(packs) - packCount + 1; end <= len(packs); end++ {
		store := odb.NewStore(d.state.Format, d.host.objects, packs[:end:end]).WithRestriction(d.store.GetRestriction()).WithAccount(d.store.GetAccount())
		if hasDependencies, err := housekeeping.HasDependencies(ctx, store); !hasDependencies {
			return false, err
		}
	}
	var formerTargets []object.ID
	if !finished.IsImmediate {
		if formerTargets, _, err = d.host.listFormerTargets(ctx, d.state, finished.Seq); err != nil {
			return false, err
		}
	}
	return housekeeping.HasObjects(ctx, d.store, append(listTargets(d.refs), formerTargets...))
}

// recheckPack returns work, or its rejection if a collection has removed a dependency of its pack, the newest of store.
func (d *effectBuilder) recheckPack(ctx context.Context, store *odb.Store, work *pendingPack) (*pendingPack, error) {
	if work.CollectedSeq == d.state.Collected.End && d.change.Collection == nil {
		return work, nil
	}
	if hasDependencies, err := housekeeping.HasDependencies(ctx, store); !hasDependencies {
		return &pendingPack{UnpackError: reasonCollected}, err
	}
	return work, nil
}

// recordGarbage sets Change.HasRewind, and completes Change.MayLeaveGarbage with it.
func (d *effectBuilder) recordGarbage() {
	isDeletion := func(change layer.RefChange) bool { return change.Entry.Ref.ID.IsZero() }
	hasForcedUpdate := func(push model.Attribution) bool { return len(push.ForcedIndexes) > 0 }
	d.change.HasRewind = slices.ContainsFunc(d.effect.Changes, isDeletion) || slices.ContainsFunc(d.effect.Attributions, hasForcedUpdate)
	d.change.MayLeaveGarbage = d.change.MayLeaveGarbage || d.change.HasRewind
}
