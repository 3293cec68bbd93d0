package actor

import (
	"context"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/git/visibility"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/quota"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

const (
	// mergeBytesPerObject approximates the index entry of an object and its state during a merge.
	mergeBytesPerObject = 256
	// copySpeedup is how much faster a merge copies a byte than a push indexes it.
	copySpeedup = 2
	// maxRowIndexBytes is the largest index of a merged row extent. It stays in the actor's memory.
	maxRowIndexBytes = 256 << 10
)

// Compact implements actorapi.Compact.
func (h *Host) Compact(ctx context.Context, request *actorapi.StageRequest) (*actorapi.StageResponse, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(committed)
	input, first, end := planCompaction(committed, request.IsMajor)
	if input == nil {
		return &actorapi.StageResponse{}, nil
	}
	work := &pendingPack{Compaction: input}
	if first == end {
		return newStageResponse(work), nil
	}
	packs := committed.store.ListPacks()[first:end]
	if err := quota.FromContext(ctx).Spend(measurePacks(packs) / copySpeedup); err != nil {
		return nil, err
	}
	source, err := visibility.NewChecker(ctx, committed.getStore(ctx)).PrepareMerge(first)
	if err != nil {
		return nil, err
	}
	isFlattening := input.AncestorCount > 0
	if work.Pack, err = h.mergePacks(ctx, request, source, first, end, getMaxLoggedMergeBytes(isFlattening, packs)); err != nil {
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
func planCompaction(committed *version, isMajor bool) (input *compaction, first, end int) {
	inherited := committed.inherited
	if ancestorCount := len(inherited.layers); ancestorCount > actorapi.MaxAncestors && !isMajor {
		input = &compaction{AncestorCount: ancestorCount, KeptAncestorCount: housekeeping.CountKeptAncestors(inherited.layers)}
		return input, inherited.countPacks(input.KeptAncestorCount), len(inherited.packs)
	}
	chosen, isDue := housekeeping.PlanMerge(committed.own.Packs, isMajor)
	if !isDue {
		return nil, 0, 0
	}
	first, end = len(inherited.packs)+chosen.First, len(inherited.packs)+chosen.End
	return &compaction{
		FirstOrdinal: committed.own.Packs[chosen.First].Ordinal,
		PackCount:    end - first,
		KeyDigest:    computeKeyDigest(committed.store.ListPacks()[first:end]),
	}, first, end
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

// mergePacks merges the packs [first, end) of store. The result is in memory if it has at most
// maxLoggedBytes and a small index, and otherwise in the extents of the stage.
func (h *Host) mergePacks(ctx context.Context, request *actorapi.StageRequest, store *odb.Store, first, end, maxLoggedBytes int) (*layer.Pack, error) {
	// One copy is the buffer, and one the response.
	if err := quota.FromContext(ctx).Charge(2 * int64(maxLoggedBytes)); err != nil {
		return nil, err
	}
	data := h.newPartWriter(ctx, request.Stage.NewExtentID(mergedPackOrdinal), maxLoggedBytes)
	defer data.abort()
	index := h.newPartWriter(ctx, request.Stage.NewExtentID(indexOrdinal), maxRowIndexBytes)
	defer index.abort()
	err := repack.Merge(ctx, store, first, end, data, index)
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
func (d *effectBuilder) addCompaction(ctx context.Context, input *compaction, merged *layer.Pack) (err error) {
	inherited := d.inherited
	var replaced []*odb.Pack
	switch input.AncestorCount {
	case 0:
		replaced = d.replacePacks(input, merged)
	case len(inherited.layers): // A lineage only ever becomes shorter.
		if err := quota.FromContext(ctx).Charge(decodedEffectFactor * inherited.sumRefBytes(input.KeptAncestorCount)); err != nil {
			return err
		}
		d.replaceAncestors(input.KeptAncestorCount, merged)
		inherited, err = d.host.loadInheritance(ctx, inherited.format, *d.change.Lineage)
	}
	if err != nil || d.isEmpty() {
		return err
	}
	own, err := d.base.Apply([]layer.Effect{d.effect})
	if err != nil {
		return err
	}
	compacted, err := d.host.buildVersion(ctx, inherited, own)
	if err != nil {
		return err
	}
	d.inherited, d.store, d.refs = inherited, compacted.getStore(ctx), compacted.refs
	if replaced != nil {
		d.host.objects.MoveObjects(replaced, d.store.ListPacks()[len(inherited.packs)+own.SearchPack(merged.Ordinal)].Index)
		runtime.KeepAlive(replaced)
	}
	return nil
}

// sumRefBytes returns the memory of the refs of all but the oldest skippedCount layers.
func (i *inheritance) sumRefBytes(skippedCount int) (size int64) {
	for _, ancestor := range i.layers[skippedCount:] {
		size += ancestor.GetDecodedRefBytes()
	}
	return size
}

// replacePacks returns the input of the merge, or nil if that is no longer in the repository.
func (d *effectBuilder) replacePacks(input *compaction, merged *layer.Pack) []*odb.Pack {
	first := d.base.SearchPack(input.FirstOrdinal)
	end := first + input.PackCount
	ownPacks := d.store.ListPacks()[len(d.inherited.packs):]
	if end > len(ownPacks) || computeKeyDigest(ownPacks[first:end]) != input.KeyDigest {
		return nil
	}
	d.effect.RetiredPacks = layer.OrdinalRange{Start: input.FirstOrdinal, End: d.base.Packs[end-1].Ordinal + 1}
	for _, retired := range d.base.Packs[first:end] {
		for _, extent := range retired.ListFiles() {
			d.change.RetiredExtents = append(d.change.RetiredExtents, extent.ID)
		}
	}
	d.addPack(merged, input.FirstOrdinal)
	return ownPacks[first:end]
}

// replaceAncestors moves the objects and refs of all but keptCount ancestors into the own layer.
func (d *effectBuilder) replaceAncestors(keptCount int, merged *layer.Pack) {
	if merged != nil {
		ordinal := int64(-1)
		if len(d.base.Packs) > 0 {
			ordinal = min(ordinal, d.base.Packs[0].Ordinal-1)
		}
		d.addPack(merged, ordinal)
	}
	lineage := d.inherited.lineage
	for _, entry := range layer.MergeRefEntries(d.inherited.layers[max(keptCount, lineage.RestrictedCount):]...) {
		if !d.base.HasRefEntry(entry.Ref.Name) {
			d.effect.CopiedRefs = append(d.effect.CopiedRefs, entry)
		}
	}
	// A deletion is worth copying only if it hides a ref of a kept ancestor.
	keptRefs := layer.InheritRefs(d.inherited.layers[min(keptCount, lineage.RestrictedCount):keptCount])
	d.effect.CopiedRefs = slices.DeleteFunc(d.effect.CopiedRefs, func(entry layer.RefEntry) bool {
		_, isKept := keptRefs.Find(entry.Ref.Name)
		return entry.HidesInherited && !isKept
	})
	if keptCount < lineage.RestrictedCount {
		lineage.Flattened = slices.Concat(lineage.Ancestors[keptCount:lineage.RestrictedCount], lineage.Flattened)
		lineage.RestrictedCount = keptCount
	}
	lineage.Ancestors = slices.Clone(lineage.Ancestors[:keptCount])
	d.change.Lineage = &lineage
}

// requestCompactions asks the node for the compactions that are due in own.
func requestCompactions(response *actorapi.PrepareResponse, own *layer.Layer) {
	_, response.NeedsMinorCompaction = housekeeping.PlanMerge(own.Packs, false)
	_, response.NeedsMajorCompaction = housekeeping.PlanMerge(own.Packs, true)
}
