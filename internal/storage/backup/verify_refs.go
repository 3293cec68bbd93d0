package backup

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/spill"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// maxMappedIndexes bounds the index extents that a refVerifier keeps in temporary files for further forks.
const maxMappedIndexes = 128

// maxRememberedLineages bounds refVerifier.brokenRefs.
const maxRememberedLineages = 4096

// refVerifier is the check that a salvage, a verification and a restore share. It is safe for concurrent use.
type refVerifier struct {
	records *recordCache
	// layers is a copy of manifest.Layers.
	layers scratchTable
	// indexes is keyed by storedPart.Part.
	indexes    *lru.Cache[block, *pack.Index]
	indexLocks keyedMutex
	space      *spill.Space
	// brokenRefs has results of listBrokenRefs, by makeLineageKey.
	brokenRefs   *lru.Cache[string, []model.Ref]
	lineageLocks keyedMutex

	inlineIndexes inlineIndexCache
}

func newRefVerifier(records *recordCache, layers scratchTable) *refVerifier {
	indexes, _ := lru.New[block, *pack.Index](maxMappedIndexes) // Fails only for a size below 1.
	brokenRefs, _ := lru.New[string, []model.Ref](maxRememberedLineages)
	return &refVerifier{brokenRefs: brokenRefs, records: records, layers: layers, indexes: indexes, space: &spill.Space{MaxDiskBytes: math.MaxInt64}}
}

// describeBrokenRef names an own or inherited ref of state whose object or peeled object is in none of its layers, or returns "".
func (v *refVerifier) describeBrokenRef(ctx context.Context, state *model.RepoState) (string, error) {
	broken, err := v.listBrokenRefs(ctx, listReadableLayers(state), state.Lineage.RestrictedCount)
	if len(broken) == 0 || err != nil {
		return "", err
	}
	return fmt.Sprintf("%s names the missing object %s", broken[0].Name, broken[0].ID), nil
}

// listReadableLayers returns the layers whose objects state serves, oldest first.
func listReadableLayers(state *model.RepoState) []model.LayerID {
	if state.Seq == 0 {
		return state.Lineage.Ancestors
	}
	return append(slices.Clip(state.Lineage.Ancestors), state.GetLayerID())
}

func makeLineageKey(layerIDs []model.LayerID, variant any) string {
	key := fmt.Sprint(variant, " ")
	for _, layerID := range layerIDs {
		key += makeLayerKey(layerID)
	}
	return key
}

// listBrokenRefs returns an entry for each missing object that the refs of a lineage name. The first
// restrictedCount of layerIDs contribute no refs. The caller must not change the result.
func (v *refVerifier) listBrokenRefs(ctx context.Context, layerIDs []model.LayerID, restrictedCount int) ([]model.Ref, error) {
	if len(layerIDs) <= restrictedCount {
		return nil, nil
	}
	// Forks share their ancestors, which are checked once.
	key, newest := makeLineageKey(layerIDs, restrictedCount), layerIDs[len(layerIDs)-1]
	defer v.lineageLocks.lock(key)()
	if broken, found := v.brokenRefs.Get(key); found {
		return broken, nil
	}
	inherited, err := v.listBrokenRefs(ctx, layerIDs[:len(layerIDs)-1], restrictedCount)
	if err != nil {
		return nil, err
	}
	record, err := v.readRecord(ctx, newest)
	if err != nil {
		return nil, err
	}
	var refs []model.Ref
	isOverridden := map[string]bool{}
	err = visitBlocks(ctx, v.records.source, record.RefParts, func(content []byte) error {
		var part layer.Contents
		err := layer.Decode(content, &part)
		for _, entry := range part.Refs {
			if len(inherited) > 0 {
				isOverridden[entry.Ref.Name] = true
			}
			for _, id := range []object.ID{entry.Ref.ID, entry.Ref.Peeled} {
				if !id.IsZero() {
					refs = append(refs, model.Ref{Name: entry.Ref.Name, ID: id})
				}
			}
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	refs = append(refs, slices.DeleteFunc(slices.Clone(inherited), func(ref model.Ref) bool { return isOverridden[ref.Name] })...)
	if refs, err = v.selectUnresolvedRefs(ctx, refs, layerIDs); err != nil {
		return nil, err
	}
	refs = append([]model.Ref(nil), refs...) // The cache must not keep the array of all refs.
	v.brokenRefs.Add(key, refs)
	return refs, nil
}

// selectUnresolvedRefs returns those of refs whose objects are in none of layerIDs.
func (v *refVerifier) selectUnresolvedRefs(ctx context.Context, refs []model.Ref, layerIDs []model.LayerID) (_ []model.Ref, err error) {
	for _, layerID := range slices.Backward(layerIDs) {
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
