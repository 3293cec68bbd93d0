package replica

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/worker/layer"
)

// errUnreferencedPack is the result for a pack and an index file that fit each other, but that nothing
// ties to the repository. They are either garbage, which a collection removes, or those of another one.
var errUnreferencedPack = errors.New("no ref and no verified pack of the repository names one of its commits")

// packCandidate is an index, and a pack that it describes. indexFile is nil for an inline index.
type packCandidate struct {
	index               *pack.Index
	packFile, indexFile *filestore.Candidate
}

// verifyPackFiles makes the local files of record, which is a pack of version, verified ones. Among
// the different files of the replicas, exactly one pack and index must fit each other and the record.
// Otherwise it changes nothing.
func verifyPackFiles(ctx context.Context, store *filestore.Store, version *layer.Layer, record *layer.Pack) (err error) {
	// An index file is mapped, so a failing disk is a fault.
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("read an index: %v", cause)
		}
		if err != nil {
			err = fmt.Errorf("pack %s: %w", record.DataExtent.ID, err)
		}
	}()
	packs, err := store.OpenCandidates(ctx, *record.DataExtent)
	if err != nil {
		return err
	}
	defer packs.Close()
	var indexes *filestore.Candidates
	if record.IndexExtent != nil {
		if indexes, err = store.OpenCandidates(ctx, *record.IndexExtent); err != nil {
			return err
		}
		defer indexes.Close()
	}
	matches, err := matchCandidates(record, packs, indexes)
	if err == nil && len(matches) == 0 {
		if packs.AddMisplaced(ctx); indexes != nil {
			indexes.AddMisplaced(ctx)
		}
		matches, err = matchCandidates(record, packs, indexes)
		// Two misplaced files that fit each other are just another pack.
		matches = slices.DeleteFunc(matches, func(match packCandidate) bool {
			return match.indexFile != nil && match.packFile.IsMisplaced() && match.indexFile.IsMisplaced()
		})
	}
	if err != nil {
		return err
	}
	if len(matches) > 0 && indexes != nil && !indexes.IsVerified && !packs.IsVerified {
		matches = slices.DeleteFunc(matches, func(match packCandidate) bool { return !isReferenced(store, version, record, match.index) })
		if len(matches) == 0 {
			return errUnreferencedPack
		}
	}
	if len(matches) != 1 {
		return fmt.Errorf("%d different combinations of the replicas' files fit the pack record, expected 1", len(matches))
	}
	if indexes != nil {
		if err := acceptCandidate(indexes, matches[0].indexFile); err != nil {
			return err
		}
	}
	return acceptCandidate(packs, matches[0].packFile)
}

// acceptCandidate calls candidates.Accept. Workers map indexes, but never a pack.
func acceptCandidate(candidates *filestore.Candidates, chosen *filestore.Candidate) error {
	header := make([]byte, pack.HeaderSize)
	if _, err := chosen.ReadAt(header, 0); err != nil {
		return err
	}
	_, headerErr := pack.ParseHeader(header)
	return candidates.Accept(chosen, headerErr != nil)
}

// matchCandidates fails if a file is unreadable, because that one might have matched. indexes is nil for an inline index.
func matchCandidates(record *layer.Pack, packs, indexes *filestore.Candidates) (matches []packCandidate, err error) {
	indexFiles := []*filestore.Candidate{nil}
	if indexes != nil {
		indexFiles = indexes.Files
	}
	for _, indexFile := range indexFiles {
		encoded := record.Index
		if indexFile != nil {
			if encoded, err = mapVerified(indexFile.File); err != nil {
				return nil, err
			}
		}
		index, err := pack.ParseIndex(encoded)
		if err != nil {
			continue
		}
		for _, packFile := range packs.Files {
			if index.MatchPack(packFile, packFile.Size()) == nil {
				matches = append(matches, packCandidate{index: index, packFile: packFile, indexFile: indexFile})
			} else if err := packFile.GetReadError(); err != nil {
				return nil, err
			}
		}
	}
	return matches, nil
}

// mapVerified returns the content of file, which is valid until its release.
func mapVerified(file *chunkfile.File) ([]byte, error) {
	scratch := make([]byte, min(file.Size(), chunkfile.ChunkBytes))
	for offset := int64(0); offset < file.Size(); offset += chunkfile.ChunkBytes {
		if _, err := file.VerifyRange(scratch[:min(file.Size()-offset, chunkfile.ChunkBytes)], offset); err != nil {
			return nil, err
		}
	}
	return file.Map()
}

// isReferenced reports whether index has a commit or tag that a ref of version names or peels to, or that a
// later pack depends on. Only the indexes that are inline or verified count.
func isReferenced(store *filestore.Store, version *layer.Layer, record *layer.Pack, index *pack.Index) bool {
	hasCommitOrTag := func(id object.ID) bool {
		position, found := index.Find(id)
		return found && (index.GetType(position) == object.TypeCommit || index.GetType(position) == object.TypeTag)
	}
	for ref := range layer.InheritRefs(nil).WithLayer(version).Iterate("") {
		if hasCommitOrTag(ref.ID) || !ref.Peeled.IsZero() && hasCommitOrTag(ref.Peeled) {
			return true
		}
	}
	dependsOnIndex := func(later *layer.Pack) bool {
		encoded := later.Index
		if later.IndexExtent != nil {
			file, err := store.OpenVerified(later.IndexExtent.ID)
			if err != nil {
				return false
			}
			defer file.Release()
			if encoded, err = mapVerified(file); err != nil {
				return false
			}
		}
		laterIndex, err := pack.ParseIndex(encoded)
		if err != nil {
			return false
		}
		for external := range laterIndex.CountExternals() {
			if hasCommitOrTag(laterIndex.GetID(laterIndex.Len() + external)) {
				return true
			}
		}
		return false
	}
	return slices.ContainsFunc(version.Packs[version.SearchPack(record.Ordinal+1):], dependsOnIndex)
}
