package backup

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// maxMappedIndexes bounds the index extents that a refVerifier keeps in temporary files for further forks.
const maxMappedIndexes = 128

// refVerifier makes the check of actorapi.VerifyRefs without a cluster. It is safe for concurrent use.
type refVerifier struct {
	records *recordCache
	// layers is a copy of manifest.Layers.
	layers scratchTable
	// indexes is keyed by storedPart.Part.
	indexes    *lru.Cache[block, *pack.Index]
	indexLocks keyedMutex
	space      *spill.Space

	inlineIndexes inlineIndexCache
}

func newRefVerifier(records *recordCache, layers scratchTable) *refVerifier {
	indexes, _ := lru.New[block, *pack.Index](maxMappedIndexes) // Fails only for a size below 1.
	return &refVerifier{records: records, layers: layers, indexes: indexes, space: &spill.Space{MaxDiskBytes: math.MaxInt64}}
}

// listBrokenRefs returns the refs of the own layer of state whose objects are neither in that layer nor in an ancestor.
func (v *refVerifier) listBrokenRefs(ctx context.Context, state *model.RepoState) (refs []model.Ref, _ error) {
	if state.Seq == 0 {
		return nil, nil
	}
	record, err := v.readRecord(ctx, state.GetLayerID())
	if err != nil {
		return nil, err
	}
	err = visitBlocks(ctx, v.records.source, record.RefParts, func(content []byte) error {
		var part layer.Contents
		err := layer.Decode(content, &part)
		for _, entry := range part.Refs {
			if !entry.Ref.ID.IsZero() {
				refs = append(refs, entry.Ref)
			}
		}
		return err
	})
	for _, layerID := range slices.Backward(append(slices.Clip(state.Lineage.Ancestors), state.GetLayerID())) {
		if len(refs) > 0 && err == nil {
			refs, err = v.deleteResolvedRefs(ctx, refs, layerID)
		}
	}
	return refs, err
}

func (v *refVerifier) readRecord(ctx context.Context, layerID model.LayerID) (*layerRecord, error) {
	entry, err := v.layers.getValue(makeLayerKey(layerID))
	if err != nil {
		return nil, err
	}
	return v.records.readRecord(ctx, entry)
}

// deleteResolvedRefs returns refs without those whose objects are in the packs of snapshot.
func (v *refVerifier) deleteResolvedRefs(ctx context.Context, refs []model.Ref, layerID model.LayerID) ([]model.Ref, error) {
	err := v.visitIndexes(ctx, layerID, func(index *pack.Index) bool {
		refs = slices.DeleteFunc(refs, func(ref model.Ref) bool {
			_, found := index.Find(ref.ID)
			return found
		})
		return len(refs) > 0
	})
	return refs, err
}

// visitIndexes calls visit with the index of each pack of snapshot, until that returns false.
func (v *refVerifier) visitIndexes(ctx context.Context, layerID model.LayerID, visit func(*pack.Index) bool) error {
	record, err := v.readRecord(ctx, layerID)
	if err != nil {
		return err
	}
	inlineIndexes, err := v.inlineIndexes.readIndexes(ctx, v.records.source, layerID.Repo, record.Packs)
	if err != nil {
		return err
	}
	for _, index := range inlineIndexes {
		if !visit(index) {
			return nil
		}
	}
	for _, stored := range slices.Backward(record.Packs) {
		if len(stored.Index) == 0 {
			continue
		}
		index, err := v.mapIndex(ctx, layerID.Repo, stored)
		if err != nil {
			return err
		}
		needsMore := visit(index)
		if runtime.KeepAlive(index); !needsMore {
			return nil
		}
	}
	return nil
}

// mapIndex returns the index extent of stored, which is a pack of repo. The garbage collector releases the mapping.
func (v *refVerifier) mapIndex(ctx context.Context, repo model.RepoID, stored *storedPart) (index *pack.Index, err error) {
	defer v.indexLocks.lock(repo)()
	if cached, found := v.indexes.Get(stored.Part); found {
		return cached, nil
	}
	buffer := v.space.NewBuffer(0)
	err = visitBlocks(ctx, v.records.source, stored.Index, func(content []byte) error {
		_, err := buffer.Write(content)
		return err
	})
	var data []byte
	if err == nil {
		data, err = buffer.Map()
	}
	if err == nil {
		index, err = parseStoredIndex(data)
	}
	if err != nil {
		buffer.Release()
		return nil, err
	}
	runtime.AddCleanup(index, (*spill.Buffer).Release, buffer)
	v.indexes.Add(stored.Part, index)
	return index, nil
}

// parseStoredIndex fails with errDamaged, so that an invalid index fails only the repositories that read it.
func parseStoredIndex(data []byte) (*pack.Index, error) {
	index, err := pack.ParseIndex(data)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errDamaged, err)
	}
	return index, nil
}
