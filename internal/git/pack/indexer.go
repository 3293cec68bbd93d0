package pack

import (
	"context"
	"io"
	"sync/atomic"

	"gitfleet/internal/git/inflate"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
)

// Base is an object outside the pack on which a thin delta depends.
type Base struct {
	Type  object.Type
	Depth int
	// Content is valid until Buffer, which may be nil, is released.
	Content []byte
	Buffer  *spill.Buffer
}

// Repository holds the objects that precede a pack.
type Repository interface {
	History
	// LoadBase loads the object with the given binary id into space. It first passes the cost
	// of the object's delta chain to chargeWork, and stops if that fails.
	LoadBase(hash []byte, space *spill.Space, chargeWork func(workBytes int64) error) (base Base, found bool, err error)
}

// Object is a resolved entry. Its slices are valid only during IndexerConfig.VisitObject.
type Object struct {
	Position uint32
	ID       object.ID
	Type     object.Type
	Content  []byte
	// BaseContent is the content of the delta base, or nil.
	BaseContent []byte
}

// IndexerConfig describes one pack to index.
type IndexerConfig struct {
	Format object.Format
	// Stream is read once to its end. Stored provides the same bytes afterwards.
	Stream io.Reader
	Stored io.ReaderAt

	Repository Repository
	Space      *spill.Space
	// WorkerCount is the number of goroutines that resolve deltas, at least 1.
	ThreadCount int
	// VisitObject is called for every commit, tree and tag, and for every blob of at most
	// MaxVisitedBlobBytes. Calls with different thread numbers run concurrently.
	VisitObject func(thread int, visited Object) error
}

// MaxVisitedBlobBytes is the size above which a blob is hashed as a stream.
const MaxVisitedBlobBytes = 64 << 10

// maxKeptDeltaBytes covers all deltas of a usual push.
const maxKeptDeltaBytes = min(32<<10, inflate.MinChunkSize)

// indexer indexes a pack in two passes: scanEntries reads the stream and hashes whole objects,
// and resolveDeltas walks each tree of deltas from its base.
type indexer struct {
	IndexerConfig
	builder *IndexBuilder
	deltas  deltaForest
	// keptDeltas holds inflated deltas for the second pass. Until a delta is resolved, its
	// Entry.Base is 1 + its offset in keptDeltas, or 0 if it has to be inflated again.
	keptDeltas *spill.Buffer

	inflatedBytes atomic.Int64
	resolvedCount atomic.Uint32
}

// BuildIndex verifies a pack and passes its index, valid only during that call, to useIndex.
func BuildIndex(ctx context.Context, config IndexerConfig, useIndex func(*Index) error) error {
	source := newScanner(config.Format, config.Stream)
	defer source.inflater.Close()
	objectCount, err := source.readHeader()
	if err != nil {
		return err
	}
	x := &indexer{IndexerConfig: config, builder: NewIndexBuilder(config.Format, objectCount, config.Space)}
	defer x.builder.Release()
	x.deltas.initialize(&x.builder.index, config.Space)
	defer x.deltas.release()
	x.keptDeltas = config.Space.NewBuffer(maxKeptDeltaBytes)
	defer x.keptDeltas.Release()

	endOffset, err := x.scanEntries(ctx, source)
	if err != nil {
		return err
	}
	if err := x.builder.mapEntries(endOffset); err != nil {
		return err
	}
	if err := x.resolveDeltas(ctx); err != nil {
		return err
	}
	x.deltas.release()
	index, err := x.builder.Finish(endOffset, config.Repository)
	if err != nil {
		return err
	}
	return useIndex(index)
}

// chargeInflation accounts for size inflated bytes that the first packBytes of the pack cause.
func (x *indexer) chargeInflation(size, packBytes int64) error {
	const entryWorkBytes = 256
	if err := x.Space.Account.Spend(entryWorkBytes + size); err != nil {
		return err
	}
	total := x.inflatedBytes.Add(size)
	return checkLimit("inflated size in bytes", total, BaseInflatedBytes+MaxInflationRatio*packBytes)
}

// acceptObject adds a commit to the graph and passes the object to the visitor.
func (x *indexer) acceptObject(thread int, resolved Object) error {
	if resolved.Type == object.TypeBlob && len(resolved.Content) > MaxVisitedBlobBytes {
		return nil
	}
	if resolved.Type == object.TypeCommit {
		commit, err := x.Format.ParseCommit(resolved.Content)
		if err != nil {
			return newInvalidError("commit %s: %w", resolved.ID, err)
		}
		linkHashes := append(make([]byte, 0, 128), commit.Tree.Bytes()...)
		for index := range commit.CountParents() {
			parent := commit.GetParent(index)
			linkHashes = append(linkHashes, parent.Bytes()...)
		}
		x.builder.AddCommit(resolved.Position, commit.Committer.GetTime(), linkHashes)
	}
	return x.VisitObject(thread, resolved)
}

func finishHash(hasher *object.Hasher) (object.ID, error) {
	id, err := hasher.Finish()
	if err != nil {
		return id, newInvalidError("%w", err)
	}
	return id, nil
}
