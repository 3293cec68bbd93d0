package pack

import (
	"fmt"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/spill"
)

// ErrMissingObject reports a link or a delta base that is neither in the pack nor in the
// repository. It wraps ErrInvalid.
var ErrMissingObject = newInvalidError("missing necessary objects")

// History is the commit graph of the packs that precede a new one.
type History interface {
	// FindGeneration returns the generation of the commit with the given binary id.
	FindGeneration(hash []byte) (generation uint32, found bool)
}

// A pending commit is: position u32, time u64, link count u32. Its links are binary
// ids in a second buffer.
const pendingCommitSize = 16

// AddCommit records the graph node of the commit at position. linkHashes is the
// concatenation of the binary ids of its tree and its parents. Every commit needs one call.
func (b *IndexBuilder) AddCommit(position uint32, time int64, linkHashes []byte) {
	var header [pendingCommitSize]byte
	byteOrder.PutUint32(header[:], position)
	byteOrder.PutUint64(header[4:], uint64(time))
	byteOrder.PutUint32(header[12:], uint32(len(linkHashes)/b.index.format.Size()))
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.pendingCommits.Append(header[:])
	b.pendingLinks.Append(linkHashes)
}

func (b *IndexBuilder) buildGraph(older History) error {
	pending, err := b.pendingCommits.Map()
	if err != nil {
		return err
	}
	defer b.pendingCommits.Release()
	links, linksBuffer, err := b.resolveLinks()
	if err != nil {
		return err
	}
	commits, commitCount := b.newBuffer(), len(pending)/pendingCommitSize
	for commit := range slices.Chunk(pending, pendingCommitSize) {
		links = b.encodeCommit(commits, commit, links)
	}
	linksBuffer.Release()
	b.index.commitsBuffer = commits
	if b.index.commits, err = commits.MapWritable(); err != nil {
		return err
	}
	if b.index.externals, err = b.externals.Map(); err != nil {
		return err
	}
	stack, stackBuffer, err := spill.NewCheckedArray[uint32](b.space, 2*commitCount)
	if err != nil {
		return err
	}
	defer stackBuffer.Release()
	// Git writes parents after their children, so in reverse order the stack stays short.
	for position := b.index.count; position > 0 && err == nil; position-- {
		if b.index.GetType(position-1) == object.TypeCommit {
			err = b.index.assignGenerations(position-1, stack[:0], stackBuffer, older)
		}
	}
	return err
}

// resolveLinks converts the ids of the pending commits' trees and parents to links.
func (b *IndexBuilder) resolveLinks() ([]uint32, *spill.Buffer, error) {
	hashes, err := b.pendingLinks.Map()
	if err != nil {
		return nil, nil, err
	}
	defer b.pendingLinks.Release()
	size := b.index.format.Size()
	links, buffer, err := spill.NewCheckedArray[uint32](b.space, len(hashes)/size)
	if err != nil {
		return nil, nil, err
	}
	getHash := func(query int) []byte { return hashes[query*size:][:size] }
	return links, buffer, b.index.FindAll(Queries{Count: len(links), GetHash: getHash, AcceptResult: func(query int, position uint32, found bool) error {
		if !found {
			position = b.AddExternal(getHash(query))
		}
		spill.Store(buffer, &links[query], position)
		return nil
	}})
}

// encodeCommit converts a pending commit to a commit record and returns the unused links.
func (b *IndexBuilder) encodeCommit(commits *spill.Buffer, pending []byte, links []uint32) []uint32 {
	position, time, linkCount := byteOrder.Uint32(pending), pending[4:12], byteOrder.Uint32(pending[12:])
	overwriteWord(b.entries, b.index.getRecord(position)[commitField:], uint32(commits.Len()/wordSize))
	var record [commitRecordSize]byte
	byteOrder.PutUint32(record[:], links[0])
	copy(record[8:], time)
	byteOrder.PutUint32(record[16:], linkCount-1)
	commits.Append(record[:])
	for _, parent := range links[1:linkCount] {
		commits.Append(byteOrder.AppendUint32(record[:0], parent))
	}
	return links[linkCount:]
}

// assignGenerations sets the generation of the commit at start and of its ancestors in
// the pack, depth first. The stack holds pairs of a position and its next parent's index.
func (x *Index) assignGenerations(start uint32, stack []uint32, stackBuffer *spill.Buffer, older History) error {
	pushCommit := func(position uint32) {
		stack = stack[:len(stack)+2]
		spill.Store(stackBuffer, &stack[len(stack)-2], position)
		spill.Store(stackBuffer, &stack[len(stack)-1], 0)
	}
	for pushCommit(start); len(stack) > 0; {
		top := stack[len(stack)-2:]
		commit := x.GetCommit(top[0])
		switch {
		case commit.Generation != 0:
			stack = stack[:len(stack)-2]
		case int(top[1]) < commit.CountParents():
			parent := commit.GetParent(int(top[1]))
			spill.Store(stackBuffer, &top[1], top[1]+1)
			if !x.IsExternal(parent) && x.GetType(parent) == object.TypeCommit {
				pushCommit(parent)
			}
		default:
			generation, err := x.computeGeneration(commit, older)
			if err != nil {
				return err
			}
			overwriteWord(x.commitsBuffer, x.getCommitRecord(top[0])[4:], generation)
		}
	}
	return nil
}

func (x *Index) computeGeneration(commit Commit, older History) (uint32, error) {
	var maximum uint32
	for index := range commit.CountParents() {
		generation, found := uint32(0), false
		parent := commit.GetParent(index)
		if x.IsExternal(parent) {
			generation, found = older.FindGeneration(x.GetHash(parent))
		} else if x.GetType(parent) == object.TypeCommit {
			generation, found = x.GetCommit(parent).Generation, true
		}
		if !found {
			return 0, fmt.Errorf("%w: commit %s", ErrMissingObject, x.GetID(parent))
		}
		maximum = max(maximum, generation)
	}
	return maximum + 1, nil
}
