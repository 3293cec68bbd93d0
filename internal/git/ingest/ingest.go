// Package ingest admits a pushed pack: it indexes it, validates its objects and checks
// that every link resolves.
//
// Invariant: every link of a stored object resolves to an object of the right type. So a
// link to a stored object needs one lookup and no traversal, and the cost of a push does
// not depend on the size of the history. A pack is accepted or rejected as a whole.
//
// An object with an object.Violation is refused unless its id is among the admitted ids of the
// push, or the repository already has it. Nothing else records an admission.
//
// An error that wraps pack.ErrInvalid is caused by the client. Its first line is the reason,
// and any further lines are details.
package ingest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/spill"
)

const (
	// memoryBytes leaves most of a 128 MB cgroup to the page cache of the spill files.
	memoryBytes    = 24 << 20
	maxThreadCount = 4
	// maxCachedBytes limits what one push adds to the object cache.
	maxCachedBytes   = 256 << 10
	usualObjectCount = 12
	// indexEntryBytes covers the copies of an entry in the index, the effect and the response.
	indexEntryBytes = 256
)

// IndexSmallPack admits a pack that is in memory. It returns the pack's encoded index, and store
// with the pack. It caches the pack's trees, and in a busy repository its blobs: the likely bases of the next push.
func IndexSmallPack(ctx context.Context, store *odb.Store, data []byte, admitted ...object.ID) (encodedIndex []byte, extended *odb.Store, err error) {
	includesBlobs := store.IsPushedFrequently()
	encodedIndex, extended, err = addSmallPack(ctx, store, data, admitted, &cacheCandidates{includesBlobs: includesBlobs})
	if err != nil {
		return nil, nil, err
	}
	index := extended.GetNewestIndex()
	if revwalk.IsCommitDiff(extended) {
		index.MarkCommitDiff(encodedIndex)
	}
	store.EvictBases(index, includesBlobs)
	return encodedIndex, extended, nil
}

// IndexLandingPack is IndexSmallPack for the input or result of a merge. It caches only trees, and prepares nothing for fetches.
func IndexLandingPack(ctx context.Context, store *odb.Store, data []byte, admitted ...object.ID) (encodedIndex []byte, extended *odb.Store, err error) {
	return addSmallPack(ctx, store, data, admitted, new(cacheCandidates))
}

// IndexUncachedPack is IndexLandingPack for the result of many merges, most of whose trees are superseded. It caches nothing.
func IndexUncachedPack(ctx context.Context, store *odb.Store, data []byte) (encodedIndex []byte, extended *odb.Store, err error) {
	return addSmallPack(ctx, store, data, nil, &cacheCandidates{byteCount: maxCachedBytes})
}

func addSmallPack(ctx context.Context, store *odb.Store, data []byte, admitted []object.ID, candidates *cacheCandidates) (encodedIndex []byte, extended *odb.Store, err error) {
	candidates.objects = make([]cacheCandidate, 0, usualObjectCount)
	input := packInput{stream: bytes.NewReader(data), stored: pack.Bytes(data), admitted: admitted, threadCount: 1, candidates: candidates}
	err = checkPack(ctx, store, input, func(index *pack.Index) error {
		if err := store.GetAccount().Charge(int64(index.Len()) * indexEntryBytes); err != nil {
			return err
		}
		encodedIndex = index.Encode()
		return nil
	})
	if err != nil {
		return nil, nil, classifyError(err)
	}
	index, err := pack.ParseIndex(encodedIndex)
	if err != nil {
		return nil, nil, err
	}
	for _, candidate := range candidates.objects {
		store.GetCache().Add(index.GetKey(), candidate.position, candidate.content)
	}
	return encodedIndex, store.WithPushedPack(index, data, int64(min(candidates.byteCount+candidates.omittedByteCount, maxCachedBytes))), nil
}

// IndexLargePack admits a pack of any size in bounded memory and writes its index. It reads
// stream to the end while the pack is arriving, and then the same bytes from stored.
func IndexLargePack(ctx context.Context, store *odb.Store, stream io.Reader, stored io.ReaderAt, indexOutput io.Writer, admitted ...object.ID) error {
	input := packInput{stream: stream, stored: stored, admitted: admitted, threadCount: min(maxThreadCount, runtime.GOMAXPROCS(0))}
	return classifyError(checkPack(ctx, store, input, func(index *pack.Index) error {
		_, err := index.WriteTo(indexOutput)
		return err
	}))
}

// packInput is a pushed pack.
type packInput struct {
	stream      io.Reader
	stored      io.ReaderAt
	admitted    []object.ID
	threadCount int
	// candidates may be nil.
	candidates *cacheCandidates
}

// buildIndex indexes and checks the pack against the objects that store finds.
func (p packInput) buildIndex(ctx context.Context, store *odb.Store, useIndex func(*pack.Index) error) error {
	config := pack.IndexerConfig{
		Format:      store.GetFormat(),
		Stream:      p.stream,
		Stored:      p.stored,
		Repository:  store,
		Space:       store.NewSpace(memoryBytes),
		ThreadCount: p.threadCount,
	}
	checker := newChecker(store, &config, p.admitted)
	defer checker.release()
	config.VisitObject = func(thread int, visited pack.Object) error {
		if p.candidates != nil {
			p.candidates.collectObject(&visited)
		}
		return checker.visitObject(thread, visited)
	}
	return pack.BuildIndex(ctx, config, func(index *pack.Index) error {
		if err := checker.verifyPack(ctx, index); err != nil {
			return err
		}
		return useIndex(index)
	})
}

func classifyError(err error) error {
	if errors.Is(err, spill.ErrExhausted) {
		return fmt.Errorf("%w: %w", pack.ErrLimitExceeded, err)
	}
	return err
}

// cacheCandidates holds copies of objects until their pack has been accepted.
type cacheCandidates struct {
	includesBlobs bool
	objects       []cacheCandidate
	// byteCount is the size of objects, and omittedByteCount that of the blobs that includesBlobs would add.
	byteCount, omittedByteCount int
}

type cacheCandidate struct {
	position uint32
	content  []byte
}

func (c *cacheCandidates) collectObject(visited *pack.Object) {
	isLikelyBase := visited.Type == object.TypeTree || visited.Type == object.TypeBlob
	if !isLikelyBase || c.byteCount+len(visited.Content) > maxCachedBytes {
		return
	}
	if visited.Type == object.TypeBlob && !c.includesBlobs {
		c.omittedByteCount += len(visited.Content)
	} else {
		c.byteCount += len(visited.Content)
		c.objects = append(c.objects, cacheCandidate{visited.Position, bytes.Clone(visited.Content)})
	}
}
