package backup

import (
	"context"
	"io"
	"runtime"

	lru "github.com/hashicorp/golang-lru/v2"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// These bound the memory of one check of trees.
const (
	maxCachedPackBlocks = 8
	treeCacheBytes      = 8 << 20
)

// findMissingEntry returns an object that a pack in layerIDs[firstChecked:] names and that none of layerIDs has, or zero.
// layerIDs is oldest first. Otherwise, it calls visitDangling with each pointer in those layers whose LFS object is in none.
func (v *refVerifier) findMissingEntry(ctx context.Context, state *model.RepoState, layerIDs []model.LayerID, firstChecked int,
	visitDangling func(lfs.Pointer)) (missing object.ID, _ error) {
	contents, _ := lru.New[block, []byte](maxCachedPackBlocks) // Fails only for a size below 1.
	var packs []*odb.Pack
	firstPack := 0
	for number, layerID := range layerIDs {
		record, err := v.readRecord(ctx, layerID)
		if err != nil {
			return missing, err
		}
		for _, stored := range record.Packs {
			index, err := v.readIndex(ctx, layerID.Repo, stored)
			if err != nil {
				return missing, err
			}
			packs = append(packs, odb.NewPack(index, &storedPackReader{ctx, v.records.source, stored, contents}))
		}
		if number < firstChecked {
			firstPack = len(packs)
		}
	}
	store := odb.NewStore(state.Format, odb.NewCache(treeCacheBytes, ""), packs)
	defer runtime.KeepAlive(store) // See mapIndex.
	usesLFS := state.LFSMode != model.LFSUnset || lfsstore.HasEntries(packs)
	if missing, err := store.FindMissingLink(firstPack); err != nil || !missing.IsZero() || !usesLFS {
		return missing, err
	}
	return missing, lfsstore.VisitPointers(ctx, store, lfsstore.IteratePacks(store, firstPack, len(packs)), func(_ odb.Location, pointer lfs.Pointer) error {
		if !lfsstore.Find(store, pointer).Matches(pointer) {
			visitDangling(pointer)
		}
		return nil
	})
}

func (v *refVerifier) readIndex(ctx context.Context, repo model.RepoID, stored *storedPart) (*pack.Index, error) {
	if len(stored.Index) > 0 {
		return v.mapIndex(ctx, repo, stored)
	}
	indexes, err := v.inlineIndexes.readIndexes(ctx, v.records.source, repo, []*storedPart{stored})
	if err != nil {
		return nil, err
	}
	return indexes[0], nil
}

// storedPackReader reads a pack from the bundles of a store.
type storedPackReader struct {
	ctx      context.Context
	source   rangeReader
	stored   *storedPart
	contents *lru.Cache[block, []byte]
}

// ReadAt implements io.ReaderAt.
func (r *storedPackReader) ReadAt(output []byte, offset int64) (count int, _ error) {
	blocks := r.stored.Data
	if len(blocks) == 0 {
		blocks = []block{r.stored.Part} // The part is larger than the inline pack in it.
	}
	for _, b := range blocks {
		if offset >= b.Size {
			offset -= b.Size
			continue
		}
		content, err := r.readContent(b)
		if err != nil {
			return count, err
		}
		count += copy(output[count:], content[min(offset, int64(len(content))):])
		if offset = 0; count == len(output) {
			return count, nil
		}
	}
	return count, io.EOF
}

func (r *storedPackReader) readContent(b block) ([]byte, error) {
	if content, found := r.contents.Get(b); found {
		return content, nil
	}
	content, err := readBlock(r.ctx, r.source, b)
	if err == nil && b == r.stored.Part {
		var part layer.Pack
		err = layer.Decode(content, &part)
		content = part.Data
	}
	if err == nil {
		r.contents.Add(b, content)
	}
	return content, err
}
