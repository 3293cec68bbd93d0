package actor

import (
	"cmp"
	"context"
	"io"
	"math"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

const (
	// mergeBytesPerObject approximates the index entry of an object and its state during a merge.
	mergeBytesPerObject = 256
	// copySpeedup is how much faster a merge copies a byte than a push indexes it.
	copySpeedup = 2
	// maxFlattenedRefs bounds the refs that one effect of a flattening copies, and so its memory.
	maxFlattenedRefs = 20_000
	// maxRowIndexBytes is the largest index of a merged row extent. It stays in the actor's memory.
	maxRowIndexBytes = 256 << 10
)

// maxInheritedGrowthBytes is for the inherited deltas whose bases are hidden, which a copy stores whole. Only tests change it.
var maxInheritedGrowthBytes int64 = 1 << 30

// Compact implements actorapi.Compact.
func (h *Host) Compact(ctx context.Context, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(committed)
	if err := cmp.Or(h.checkSize(request.Repo.ID, committed, request.SizeBytes), h.checkStore(request.Repo.ID, committed)); err != nil {
		return nil, err
	}
	if request.Collection != nil {
		return h.collectGarbage(ctx, request, committed, request.Collection, len(committed.inherited.layers))
	}
	input, first, end := planCompaction(committed, request)
	if input == nil {
		return &actorapi.StageResponse{}, nil
	}
	if input.AncestorCount > 0 {
		uncopied, err := h.listUncopiedRefs(ctx, committed.inherited, committed.own, flattenLineage(committed.inherited.lineage, input.KeptAncestorCount), maxFlattenedRefs)
		if input.IsPartial = len(uncopied) == maxFlattenedRefs; input.IsPartial || err != nil {
			response := newStageResponse(&pendingPack{Compaction: input, CollectedSeq: request.Repo.Collected.End})
			response.IsPartial = true
			return response, err
		}
	}
	if input.AncestorCount > 0 && request.CollectsAncestors {
		keptCount := input.KeptAncestorCount
		flattening := &actorapi.CollectionRequest{DependentCounts: slices.Repeat([]int{1}, input.AncestorCount-keptCount)}
		response, err := h.collectGarbage(ctx, request, committed, flattening, keptCount)
		// Own deltas on inherited garbage may not fit the quota as whole objects. The merge below keeps their bases.
		if status.GetCode(err) != status.LimitExceeded && (err != nil || response.PendingPack != nil) {
			return response, err
		}
	}
	if input.AncestorCount > 0 {
		input.CopiedTargets = committed.selectCopiedTargets(request, flattenLineage(committed.inherited.lineage, input.KeptAncestorCount))
	}
	work := &pendingPack{Compaction: input, CollectedSeq: request.Repo.Collected.End}
	if first == end {
		return newStageResponse(work), nil
	}
	packs := committed.store.ListPacks()[first:end]
	if err := budget.FromContext(ctx).Spend(measurePacks(packs) / copySpeedup); err != nil {
		return nil, err
	}
	source, err := visibility.NewChecker(ctx, committed.getStore(ctx)).PrepareMerge(first)
	if err != nil {
		return nil, err
	}
	isFlattening := input.AncestorCount > 0
	limits := computeMergeLimits(request, 0)
	if isFlattening {
		limits = computeMergeLimits(request, measurePacks(packs))
	}
	work.Pack, err = h.writeMergedPack(ctx, request, getMaxLoggedMergeBytes(isFlattening, packs), func(data, index io.Writer) error {
		return repack.Merge(ctx, source, first, end, limits, data, index)
	})
	if isFlattening && status.GetCode(err) == status.LimitExceeded {
		return &actorapi.StageResponse{FlatteningError: err.Error()}, nil
	}
	if err != nil {
		return nil, err
	}
	lineage := committed.inherited.lineage
	if isFlattening {
		lineage = flattenLineage(lineage, input.KeptAncestorCount)
	}
	err = h.checkRewrite(ctx, committed, lineage, first, work.Pack, func(result *odb.Store) (bool, error) {
		return housekeeping.IsMergeComplete(ctx, source, first, end, result)
	})
	if err != nil {
		return nil, err
	}
	rows := work.Pack.Data
	if isFlattening && len(rows) <= model.MaxInlinePackBytes {
		rows = nil
	} else {
		work.Pack.Data, work.RowBytes = nil, int64(len(rows))
	}
	response := newStageResponse(work)
	response.Rows = rows
	return response, nil
}

// planCompaction chooses the range of the store's packs to merge. input is nil if there is nothing to do.
func planCompaction(committed *version, request *actorapi.StageRequest) (input *compaction, first, end int) {
	inherited := committed.inherited
	keptCount, isFlatteningDue := planFlattening(inherited.layers)
	if isFlatteningDue && !request.KeepsLineage && !request.IsMajor && request.MinOrdinal == nil {
		input = &compaction{AncestorCount: len(inherited.layers), KeptAncestorCount: keptCount, KeyDigest: computeKeyDigest(inherited.packs)}
		return input, inherited.countPacks(input.KeptAncestorCount), len(inherited.packs)
	}
	skippedCount := 0
	if request.MinOrdinal != nil {
		skippedCount = committed.own.SearchPack(*request.MinOrdinal)
	}
	chosen, isDue := housekeeping.PlanMerge(committed.own.Packs[skippedCount:], request.IsMajor)
	if !isDue {
		return nil, 0, 0
	}
	offset := len(inherited.packs) + skippedCount
	return committed.describeOwnPacks(offset+chosen.First, offset+chosen.End), offset + chosen.First, offset + chosen.End
}

// describeOwnPacks names the store's packs [first, end), which are not inherited, as the input of a merge.
func (v *version) describeOwnPacks(first, end int) *compaction {
	input := &compaction{PackCount: end - first, KeyDigest: computeKeyDigest(v.store.ListPacks()[first:end])}
	if first < end {
		input.FirstOrdinal = v.own.Packs[first-len(v.inherited.packs)].Ordinal
	}
	return input
}

func measurePacks(packs []*odb.Pack) (inputBytes int64) {
	for _, opened := range packs {
		inputBytes += opened.Index.GetPackSize() + int64(opened.Index.Len())*mergeBytesPerObject
	}
	return inputBytes
}

func computeKeyDigest(packs []*odb.Pack) uint64 {
	digest := xxhash.New()
	for _, opened := range packs {
		key := opened.Index.GetKey()
		_, _ = digest.Write(key[:])
	}
	return digest.Sum64()
}

// computeMergeLimits keeps a rewrite within the quota. inheritedBytes is the size of its inherited input, whose copy does not count
// against the quota, and may be twice as large plus maxInheritedGrowthBytes.
func computeMergeLimits(request *actorapi.StageRequest, inheritedBytes int64) repack.Limits {
	if request.MaxBytes == 0 {
		return repack.Unlimited
	}
	if inheritedBytes > 0 {
		inheritedBytes += maxInheritedGrowthBytes
	}
	spareBytes := max(request.MaxBytes-max(request.SizeBytes-request.CopiedBytes, 0), 0)
	return repack.Limits{MaxCutBytes: spareBytes / 2, MaxGrowthBytes: spareBytes, MaxInheritedGrowthBytes: inheritedBytes}
}

// getMaxLoggedMergeBytes returns the size up to which the result of merging packs travels in the log.
func getMaxLoggedMergeBytes(isFlattening bool, packs []*odb.Pack) int {
	if _, isExtent := packs[0].Data.(*extentReader); isExtent && len(packs) == 1 && !isFlattening {
		return 0 // The merge moves a row extent out of the database.
	}
	var packBytes int64
	for _, opened := range packs {
		packBytes += opened.Index.GetPackSize()
	}
	if packBytes > model.MaxRowMergeBytes {
		return 0
	}
	return min(model.MaxRowMergeBytes, 2*int(packBytes)) // A delta whose base is a duplicate may be rebuilt.
}

// writeMergedPack returns the output of write. That is in memory if it has at most
// maxLoggedBytes and a small index, and otherwise in the extents of the stage.
func (h *Host) writeMergedPack(ctx context.Context, request *actorapi.StageRequest, maxLoggedBytes int, write func(data, index io.Writer) error) (*layer.Pack, error) {
	// One copy is the buffer, and one the response.
	if err := budget.FromContext(ctx).Charge(2 * int64(maxLoggedBytes)); err != nil {
		return nil, err
	}
	data := h.newPartWriter(ctx, request.Stage.NewExtentID(mergedPackOrdinal), maxLoggedBytes)
	defer data.abort()
	index := h.newPartWriter(ctx, request.Stage.NewExtentID(indexOrdinal), maxRowIndexBytes)
	defer index.abort()
	err := write(data, index)
	if err != nil {
		return nil, err
	}
	if data.file == nil && index.file == nil {
		return &layer.Pack{Data: data.buffer, Index: index.buffer}, nil
	}
	merged := new(layer.Pack)
	if _, merged.DataExtent, err = data.commit(0); err == nil {
		merged.Index, merged.IndexExtent, err = index.commit(maxFileIndexBytes)
	}
	return merged, err
}

// addCompaction adds a finished merge to an empty effect builder, unless its input has been replaced.
func (d *effectBuilder) addCompaction(ctx context.Context, input *compaction, merged *layer.Pack) error {
	if input.AncestorCount > 0 {
		if input.AncestorCount != len(d.inherited.layers) || input.KeyDigest != computeKeyDigest(d.inherited.packs) {
			return nil
		}
		lineage := flattenLineage(d.inherited.lineage, input.KeptAncestorCount)
		if input.IsPartial {
			var err error
			d.effect.CopiedRefs, err = d.host.listUncopiedRefs(ctx, d.inherited, d.base, lineage, maxFlattenedRefs)
			return err
		}
		if merged != nil {
			d.addPack(merged, d.getOrdinalBeforePacks())
			d.change.MayLeaveGarbage = true
			d.change.CopiedBytes = merged.GetSize()
		}
		d.change.CopiedTargets = input.CopiedTargets
		return cmp.Or(d.replaceLineage(ctx, lineage), d.reloadStore(ctx))
	}
	replaced, isCurrent := d.retirePacks(input)
	if !isCurrent {
		return nil
	}
	d.addPack(merged, input.FirstOrdinal)
	if err := d.reloadStore(ctx); err != nil {
		return err
	}
	d.host.objects.MoveObjects(replaced, d.store.ListPacks()[len(d.inherited.packs)+d.base.SearchPack(merged.Ordinal)].Index)
	runtime.KeepAlive(replaced)
	return nil
}

// reloadStore makes the builder's store and refs follow the packs and the lineage that its effect replaces.
func (d *effectBuilder) reloadStore(ctx context.Context) error {
	own, err := d.base.Apply([]layer.Effect{d.effect})
	if err != nil {
		return err
	}
	compacted, err := d.host.buildVersion(ctx, d.inherited, own)
	if err == nil {
		d.store, d.refs = compacted.getStore(ctx), compacted.refs
	}
	return err
}

// retirePacks returns the input of a merge, and retires it unless it is no longer in the repository.
func (d *effectBuilder) retirePacks(input *compaction) (retired []*odb.Pack, isCurrent bool) {
	if input.PackCount == 0 {
		return nil, true
	}
	first := d.base.SearchPack(input.FirstOrdinal)
	end := first + input.PackCount
	ownPacks := d.store.ListPacks()[len(d.inherited.packs):]
	if end > len(ownPacks) || computeKeyDigest(ownPacks[first:end]) != input.KeyDigest {
		return nil, false
	}
	d.effect.RetiredPacks = layer.OrdinalRange{Start: input.FirstOrdinal, End: d.base.Packs[end-1].Ordinal + 1}
	for _, stored := range d.base.Packs[first:end] {
		for _, extent := range stored.ListFiles() {
			d.change.RetiredExtents = append(d.change.RetiredExtents, extent.ID)
		}
	}
	return ownPacks[first:end], true
}

// getOrdinalBeforePacks returns the ordinal of a pack of inherited objects.
func (d *effectBuilder) getOrdinalBeforePacks() int64 {
	if len(d.base.Packs) == 0 {
		return -1
	}
	return min(-1, d.base.Packs[0].Ordinal-1)
}

// flattenLineage returns lineage after the visible objects of all but keptCount ancestors were copied.
func flattenLineage(lineage model.Lineage, keptCount int) model.Lineage {
	if keptCount < lineage.RestrictedCount {
		lineage.Flattened = slices.Concat(lineage.Ancestors[keptCount:lineage.RestrictedCount], lineage.Flattened)
		lineage.RestrictedCount = keptCount
	}
	lineage.Ancestors = slices.Clone(lineage.Ancestors[:keptCount])
	return lineage
}

// replaceLineage takes a lineage with the oldest of the present ancestors. It moves the refs
// that the repository would no longer inherit into the own layer.
func (d *effectBuilder) replaceLineage(ctx context.Context, lineage model.Lineage) error {
	inherited, err := d.host.loadInheritance(ctx, d.inherited.format, lineage)
	if err != nil {
		return err
	}
	if d.effect.CopiedRefs, err = d.host.listUncopiedRefs(ctx, d.inherited, d.base, lineage, math.MaxInt); err != nil {
		return err
	}
	addCopiedRefBytes(&d.change, inherited.measureAddedRefs(d.refs)-d.inherited.measureAddedRefs(d.refs))
	d.inherited, d.change.Lineage = inherited, &lineage
	return nil
}

// listUncopiedRefs returns up to limit of the entries that own has to copy before it inherits only lineage.
func (h *Host) listUncopiedRefs(ctx context.Context, inherited *inheritance, own *layer.Layer, lineage model.Lineage, limit int) (entries []layer.RefEntry, err error) {
	firstCopied, keptRefs := inherited.lineage.RestrictedCount, layer.Refs{}
	// The refs of the kept ancestors stay inherited unless all of those become restricted.
	if keptCount := len(lineage.Ancestors); lineage.RestrictedCount < keptCount {
		firstCopied = keptCount
		if keptRefs, err = h.loadAncestorRefs(ctx, inherited, lineage.RestrictedCount, keptCount); err != nil {
			return nil, err
		}
	}
	candidates := layer.IterateRefEntries(inherited.layers[firstCopied:]...)
	if inherited.mergedCount > 0 {
		candidates = inherited.refs.IterateDifferences(keptRefs)
	}
	for entry := range candidates {
		// A deletion is worth copying only if it hides a ref that stays inherited.
		if _, isInherited := keptRefs.Find(entry.Ref.Name); own.HasRefEntry(entry.Ref.Name) || entry.HidesInherited && !isInherited {
			continue
		}
		if err := budget.FromContext(ctx).Charge(decodedEffectFactor * (layer.EntryBytes + int64(len(entry.Ref.Name)))); err != nil {
			return nil, err
		}
		if entries = append(entries, entry); len(entries) == limit {
			break
		}
	}
	return entries, nil
}

// addCopiedRefBytes exempts size bytes of refs from the repository's quota.
func addCopiedRefBytes(change *model.Change, size int64) {
	change.CopiedRefBytes += size
	change.HasSeparateRefCredit = true
}

// requestCompactions asks the node for the compactions that are due in own.
func requestCompactions(response *actorapi.PrepareResponse, own *layer.Layer) {
	_, response.NeedsMinorCompaction = housekeeping.PlanMerge(own.Packs, false)
	_, response.NeedsMajorCompaction = housekeeping.PlanMerge(own.Packs, true)
}
