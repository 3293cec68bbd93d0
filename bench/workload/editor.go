package workload

import (
	"math/rand/v2"
	"strconv"
	"sync"

	"gitfleet/internal/git/object"
)

// A branch edits a working set of 16 files: 4 in each of 2 packages in each of 2 modules.
// A slot numbers a node of the working set, level by level, starting with the root.
const (
	workingFileCount = 16
	slotCount        = 1 + 2 + 4 + workingFileCount
	maxChangedFiles  = 5
)

var (
	workingFanouts = [fileLevel]int{2, 2, 4}
	firstSlots     = [fileLevel + 1]int{0, 1, 3, 7}
	filesPerSlot   = [fileLevel + 1]int{16, 8, 4, 1}
)

// fileMask has a bit for each file of the working set.
type fileMask uint32

// intersects reports whether m has a file beneath the node with the given index in level.
func (m fileMask) intersects(level, index int) bool {
	return m>>(index*filesPerSlot[level])&(1<<filesPerSlot[level]-1) != 0
}

// selectChangedFiles returns the files that the commit with the given number changes.
func selectChangedFiles(seed uint64, number int) (mask fileMask) {
	bits := DeriveSeed(seed, uint64(slotCount+number))
	for range 1 + (bits>>32)%maxChangedFiles {
		mask |= 1 << (bits % workingFileCount)
		bits /= workingFileCount
	}
	return mask
}

// workingTree is a branch's tree at one commit. It holds no content: a file is the baseline's
// with one inserted hunk, which is a function of the seed and the file's version.
type workingTree struct {
	// ids are indexed by slot. Zero means the baseline's object.
	ids [slotCount]hash
	// versions are the numbers of the commits that last changed each file, or 0.
	versions    [workingFileCount]uint32
	hunkLengths [workingFileCount]uint16
}

// editor recomputes the changed files of a workingTree and the directories above them.
type editor struct {
	seed    uint64
	tree    *workingTree
	changed fileMask
	emit    func(*revision)

	random         rand.PCG
	content, delta []byte
	revision       revision
}

var editorPool = sync.Pool{New: func() any { return &editor{} }}

func (e *editor) rewriteNode(n *node, level, index int) {
	slot, objectType := firstSlots[level]+index, object.TypeTree
	if level == fileLevel {
		objectType = object.TypeBlob
		e.rewriteFile(n, index)
	} else {
		e.rewriteDirectory(n, level, index)
	}
	base := e.tree.ids[slot]
	if base == (hash{}) {
		base = n.id
	}
	e.tree.ids[slot] = e.emitContent(objectType, e.delta, base)
}

func (e *editor) emitContent(objectType object.Type, delta []byte, base hash) hash {
	e.revision = revision{Object{objectType, e.content}, computeHash(objectType, e.content), delta, base}
	e.emit(&e.revision)
	return e.revision.id
}

func (e *editor) rewriteFile(n *node, index int) {
	fileSeed := DeriveSeed(e.seed, uint64(firstSlots[fileLevel]+index))
	offset := int(fileSeed % uint64(len(n.content)))
	hunkSeed := DeriveSeed(fileSeed, uint64(e.tree.versions[index]))
	e.random.Seed(hunkSeed, 0)
	e.content = strconv.AppendUint(append(append(e.content[:0], n.content[:offset]...), "\t// "...), hunkSeed, 36)
	e.content = appendCode(append(e.content, '\n'), &e.random, int(2+hunkSeed%8))
	hunk, oldLength := e.content[offset:], int(e.tree.hunkLengths[index])
	e.tree.hunkLengths[index] = uint16(len(hunk))
	e.content = append(e.content, n.content[offset:]...)

	baseSize := len(n.content) + oldLength
	e.delta = appendCopy(beginDelta(e.delta, baseSize, len(e.content)), 0, offset)
	e.delta = appendCopy(appendInsert(e.delta, hunk), offset+oldLength, baseSize)
}

func (e *editor) rewriteDirectory(n *node, level, index int) {
	fanout := workingFanouts[level]
	firstChild := DeriveSeed(e.seed, uint64(firstSlots[level]+index)) % uint64(len(n.children)-fanout+1)
	children, firstIndex := n.children[firstChild:][:fanout], index*fanout
	for offset, child := range children {
		if e.changed.intersects(level+1, firstIndex+offset) {
			e.rewriteNode(child, level+1, firstIndex+offset)
		}
	}
	e.content = append(e.content[:0], n.content...)
	e.delta = beginDelta(e.delta, len(n.content), len(n.content))
	copied := 0
	for offset, child := range children {
		id := &e.tree.ids[firstSlots[level+1]+firstIndex+offset]
		if *id != (hash{}) {
			copy(e.content[child.hashOffset:], id[:])
		}
		if e.changed.intersects(level+1, firstIndex+offset) {
			e.delta = appendInsert(appendCopy(e.delta, copied, child.hashOffset), id[:])
			copied = child.hashOffset + len(id)
		}
	}
	e.delta = appendCopy(e.delta, copied, len(n.content))
}

// editTree emits the objects that differ because of the changed files. The caller returns
// the editor to editorPool.
func (b *Branch) editTree(tree *workingTree, changed fileMask, emit func(*revision)) *editor {
	e := editorPool.Get().(*editor)
	e.seed, e.tree, e.changed, e.emit = b.seed, tree, changed, emit
	e.rewriteNode(b.baseline.root, 0, 0)
	return e
}

func (t *workingTree) setVersions(files fileMask, number int) {
	for index := range t.versions {
		if files.intersects(fileLevel, index) {
			t.versions[index] = uint32(number)
		}
	}
}

// applyCommit advances tree to the commit with the given number, emits its new objects, the
// commit last, and returns the commit's id.
func (b *Branch) applyCommit(tree *workingTree, number int, parent hash, emit func(*revision)) hash {
	changed := selectChangedFiles(b.seed, number)
	tree.setVersions(changed, number)
	e := b.editTree(tree, changed, emit)
	defer editorPool.Put(e)
	e.content = appendCommit(e.content[:0], tree.ids[0], parent, len(b.baseline.commits)+number)
	e.content = appendCode(append(e.content, "Update the working set\n\n"...), &e.random, 1)
	return e.emitContent(object.TypeCommit, nil, hash{})
}

// rebuildTree returns the tree after commitCount commits, and emits its objects that are not the baseline's.
func (b *Branch) rebuildTree(commitCount int, emit func(*revision)) *workingTree {
	tree := &workingTree{}
	var changed fileMask
	for number := commitCount; number > 0 && changed != 1<<workingFileCount-1; number-- {
		files := selectChangedFiles(b.seed, number)
		tree.setVersions(files&^changed, number)
		changed |= files
	}
	if changed != 0 {
		editorPool.Put(b.editTree(tree, changed, emit))
	}
	return tree
}
