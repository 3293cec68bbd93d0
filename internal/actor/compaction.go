package actor

import (
	"bytes"
	"context"
	"io"
	"runtime"
	"slices"

	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/actorapi"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/repack"
	"gitfleet/internal/layer"
	"gitfleet/internal/model"
	"gitfleet/internal/quota"
)

const (
	// mergeBytesPerObject approximates the index entry of an object and its state during a merge.
	mergeBytesPerObject = 256
	// copySpeedup is how much faster a merge copies a byte than a push indexes it.
	copySpeedup = 2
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
	work := &staged{Compaction: input}
	if first < end {
		defer verifyIndexes(committed.store.ListPacks()[first:end])
		merge := func(packOutput, indexOutput io.Writer) error {
			return repack.Merge(ctx, committed.getStore(ctx), first, end, packOutput, indexOutput)
		}
		inputBytes := measurePacks(committed.store.ListPacks()[first:end])
		switch err = quota.FromContext(ctx).Spend(inputBytes / copySpeedup); {
		case err != nil:
		case input.AncestorCount > 0 && inputBytes <= model.MaxInlinePackBytes:
			// A fork is waiting, and one log entry is faster than two replicated blobs.
			work.Pack, err = mergeInline(merge)
		default:
			work.Pack, err = h.mergeToBlobs(ctx, request.Stage, merge)
		}
		if err != nil {
			return nil, err
		}
	}
	return newStageResponse(work), nil
}

// planCompaction chooses the range of the store's packs to merge. input is nil if there is nothing to do.
func planCompaction(committed *version, isMajor bool) (input *compaction, first, end int) {
	inherited := committed.inherited
	if ancestorCount := len(inherited.layers); ancestorCount > actorapi.MaxAncestors && !isMajor {
		input = &compaction{AncestorCount: ancestorCount, KeptAncestorCount: countKeptAncestors(inherited.layers)}
		return input, inherited.countPacks(input.KeptAncestorCount), len(inherited.packs)
	}
	chosen, isDue := planMerge(committed.own.Packs, isMajor)
	if !isDue {
		return nil, 0, 0
	}
	first, end = len(inherited.packs)+chosen.first, len(inherited.packs)+chosen.end
	return &compaction{
		FirstOrdinal: committed.own.Packs[chosen.first].Ordinal,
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

type mergeFunc func(packOutput, indexOutput io.Writer) error

func mergeInline(merge mergeFunc) (*layer.Pack, error) {
	var data, index bytes.Buffer
	err := merge(&data, &index)
	return &layer.Pack{Data: data.Bytes(), Index: index.Bytes()}, err
}

func (h *Host) mergeToBlobs(ctx context.Context, stage model.Stage, merge mergeFunc) (*layer.Pack, error) {
	var index model.Blob
	data, err := h.writeBlob(ctx, stage.NewBlobID(mergedPackOrdinal), func(packOutput io.Writer) (err error) {
		index, err = h.writeBlob(ctx, stage.NewBlobID(indexOrdinal), func(indexOutput io.Writer) error {
			return merge(packOutput, indexOutput)
		})
		return err
	})
	return &layer.Pack{DataBlob: &data, IndexBlob: &index}, err
}

// addCompaction adds a finished merge to an empty draft, unless its input has been replaced.
func (d *draft) addCompaction(ctx context.Context, input *compaction, merged *layer.Pack) (err error) {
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
		size += ancestor.GetRefBytes()
	}
	return size
}

// replacePacks returns the input of the merge, or nil if that is no longer in the repository.
func (d *draft) replacePacks(input *compaction, merged *layer.Pack) []*odb.Pack {
	first := d.base.SearchPack(input.FirstOrdinal)
	end := first + input.PackCount
	ownPacks := d.store.ListPacks()[len(d.inherited.packs):]
	if end > len(ownPacks) || computeKeyDigest(ownPacks[first:end]) != input.KeyDigest {
		return nil
	}
	d.effect.RetiredPacks = layer.OrdinalRange{Start: input.FirstOrdinal, End: d.base.Packs[end-1].Ordinal + 1}
	for _, retired := range d.base.Packs[first:end] {
		for _, blob := range retired.ListBlobs() {
			d.change.RetiredBlobs = append(d.change.RetiredBlobs, blob.ID)
		}
	}
	d.addPack(merged, input.FirstOrdinal)
	return ownPacks[first:end]
}

// replaceAncestors moves the objects and refs of all but keptCount ancestors into the own layer.
func (d *draft) replaceAncestors(keptCount int, merged *layer.Pack) {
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
