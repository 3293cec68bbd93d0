package workload

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
)

// FlatTree is one directory of files that do not compress.
type FlatTree struct {
	id         hash
	entries    []byte
	entryCount int
}

// NewFlatTree generates fileCount files of fileBytes each.
func NewFlatTree(seed uint64, fileCount, fileBytes int) *FlatTree {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], seed)
	random, content := rand.NewChaCha8(key), make([]byte, fileBytes)
	var tree, entries []byte
	for index := range fileCount {
		_, _ = random.Read(content) // It never fails.
		entries = pack.AppendObject(entries, object.TypeBlob, content)
		tree = object.AppendTreeEntry(tree, object.ModeFile, fmt.Appendf(nil, "file-%08d", index), computeHash(object.TypeBlob, content).toID())
	}
	return &FlatTree{id: computeHash(object.TypeTree, tree), entries: pack.AppendObject(entries, object.TypeTree, tree), entryCount: fileCount + 1}
}

// NewCommit returns a commit without parents, which differs for each number, and a pack of all its objects.
func (t *FlatTree) NewCommit(number int) (object.ID, []byte) {
	content := append(appendCommit(nil, t.id, hash{}, number), "Add files\n"...)
	return computeHash(object.TypeCommit, content).toID(), encodePack(t.entryCount+1, pack.AppendObject(nil, object.TypeCommit, content), t.entries)
}
