package pack

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/git/spill"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

// hashWhileWritingBytes is the result size above which a second pass over the result,
// which may already have left the page cache, costs more than hashing it piecewise.
const hashWhileWritingBytes = 1 << 20

// frame is a resolved object on the path from a root to the delta being resolved.
type frame struct {
	Base
	link uint32
	// packDepth counts only the deltas within the pack.
	packDepth int
	children  childCursor
	// nextChild is taken in advance, so that the base is released before its last child's subtree.
	nextChild uint32
	hasChild  bool
}

// resolveDeltas is the second pass. It applies every delta exactly once: first those that
// descend from a whole object in the pack, then those that descend from the repository's.
func (x *indexer) resolveDeltas(ctx context.Context) error {
	if x.deltas.count == 0 {
		return nil
	}
	if err := x.deltas.buildLists(); err != nil {
		return err
	}
	if err := x.runThreads(ctx, x.builder.index.count, x.resolveFromEntry); err != nil {
		return err
	}
	if x.resolvedCount.Load() < x.deltas.count {
		if err := x.runThreads(ctx, x.deltas.count, x.resolveFromRepository); err != nil {
			return err
		}
	}
	if x.resolvedCount.Load() == x.deltas.count {
		return nil
	}
	// An OffsetDelta follows its base, so the first unresolved delta is a RefDelta.
	for number := uint32(1); ; number++ {
		if hash := x.getUnresolvedBase(number); hash != nil {
			return fmt.Errorf("%w: delta base %x", ErrMissingObject, hash)
		}
	}
}

// runThreads calls runTask for every task below taskCount.
func (x *indexer) runThreads(ctx context.Context, taskCount uint32, runTask func(ctx context.Context, thread int, task uint32) error) error {
	var nextTask atomic.Uint32
	batchSize := min(taskCount/1024+1, 64)
	runThread := func(ctx context.Context, thread int) error {
		for end := nextTask.Add(batchSize); end-batchSize < taskCount; end = nextTask.Add(batchSize) {
			for task := end - batchSize; task < min(end, taskCount); task++ {
				if err := runTask(ctx, thread, task); err != nil {
					return err
				}
			}
		}
		return nil
	}
	if x.ThreadCount == 1 {
		return runThread(ctx, 0)
	}
	group, groupCtx := errgroup.WithContext(ctx)
	for thread := range x.ThreadCount {
		group.Go(func() (err error) {
			defer panics.Recover(&err, status.Internal)
			return runThread(groupCtx, thread)
		})
	}
	return group.Wait()
}

func (x *indexer) resolveFromEntry(ctx context.Context, thread int, position uint32) (err error) {
	index := &x.builder.index
	if index.getDeltaKind(position) != 0 {
		return nil
	}
	root := frame{link: position, children: x.deltas.listChildren(position, index.GetHash(position))}
	if !x.advanceFrame(&root) {
		return nil
	}
	entry := index.GetEntry(position)
	root.Type = entry.Type
	if root.Content, root.Buffer, err = LoadEntry(x.Space, x.Stored, entry, nil); err != nil {
		return err
	}
	return x.resolveTree(ctx, thread, root)
}

// getUnresolvedBase returns the base id of a RefDelta that no thread has claimed, or nil.
func (x *indexer) getUnresolvedBase(number uint32) []byte {
	position, hash := x.deltas.getRecord(number)
	if x.builder.index.getDeltaKind(position) != RefDelta || x.deltas.isClaimed(number) {
		return nil
	}
	return hash
}

func (x *indexer) resolveFromRepository(ctx context.Context, thread int, task uint32) error {
	hash := x.getUnresolvedBase(task + 1)
	if hash == nil {
		return nil
	}
	base, found, err := x.Repository.LoadBase(hash, x.Space, func(workBytes int64) error {
		return x.chargeInflation(workBytes, x.builder.index.endOffset)
	})
	if err != nil || !found {
		return err
	}
	root := frame{Base: base, link: x.builder.AddExternal(hash)}
	root.children = x.deltas.listChildren(root.link, hash)
	if !x.advanceFrame(&root) {
		base.Buffer.Release()
		return nil
	}
	return x.resolveTree(ctx, thread, root)
}

func (x *indexer) advanceFrame(current *frame) bool {
	current.nextChild, current.hasChild = x.deltas.takeChild(&current.children)
	return current.hasChild
}

// resolveTree resolves the descendants of root depth first and releases root.
func (x *indexer) resolveTree(ctx context.Context, thread int, root frame) (err error) {
	stack := append(make([]frame, 0, 8), root)
	resolvedCount := uint32(0)
	for ; len(stack) > 0 && err == nil; resolvedCount++ {
		parent := &stack[len(stack)-1]
		child := frame{link: parent.nextChild, packDepth: parent.packDepth + 1}
		if err = ctx.Err(); err == nil {
			err = x.resolveChild(thread, parent, &child)
		}
		if !x.advanceFrame(parent) {
			parent.Buffer.Release()
			stack = stack[:len(stack)-1]
		}
		if x.advanceFrame(&child) {
			stack = append(stack, child)
		} else {
			child.Buffer.Release()
		}
	}
	for index := range stack {
		stack[index].Buffer.Release()
	}
	x.resolvedCount.Add(resolvedCount)
	return err
}

// resolveChild applies the delta at child.link to parent and completes child.
func (x *indexer) resolveChild(thread int, parent, child *frame) (err error) {
	index := &x.builder.index
	child.Type, child.Depth = parent.Type, parent.Depth+1
	entry := index.GetEntry(child.link)
	entry.Type, entry.Depth = child.Type, child.Depth
	if err := checkObjectSize(entry.Type, entry.Size); err != nil {
		return err
	}
	if err := checkLimit("delta depth", int64(child.packDepth), MaxDeltaDepth); err != nil {
		return err
	}
	hasher := x.Format.NewHasher(entry.Type, entry.Size)
	var observer io.Writer
	if entry.Size > hashWhileWritingBytes {
		observer = hasher
	}
	if child.Content, child.Buffer, err = x.loadDelta(&entry, parent.Content, observer); err != nil {
		return fmt.Errorf("%w (entry at offset %d)", err, entry.Offset)
	}
	if observer == nil {
		_, _ = hasher.Write(child.Content)
	}
	id, err := finishHash(hasher)
	if err != nil {
		return err
	}
	hash := index.GetHash(child.link)
	x.builder.ids.Overwrite(hash, id[:len(hash)])
	entry.Base = parent.link
	record := *index.getRecord(child.link)
	encodeResolution(&record, &entry)
	x.builder.entries.Overwrite(index.getRecord(child.link)[typeField:], record[typeField:])
	child.children = x.deltas.listChildren(child.link, hash)
	return x.acceptObject(thread, Object{Position: child.link, ID: id, Type: child.Type, Content: child.Content, BaseContent: parent.Content})
}

// loadDelta is loadEntry for an unresolved delta.
func (x *indexer) loadDelta(entry *Entry, base []byte, observer io.Writer) ([]byte, *spill.Buffer, error) {
	if entry.Base == 0 {
		return loadEntry(x.Space, x.Stored, *entry, base, observer)
	}
	kept, err := x.keptDeltas.Map()
	if err != nil {
		return nil, nil, err
	}
	return buildDeltaResult(x.Space, entry.Size, base, kept[entry.Base-1:][:entry.DataSize], observer)
}
