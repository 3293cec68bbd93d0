package workload

import (
	"fmt"
	"math"
	"math/rand/v2"

	"gitfleet/internal/git/object"
)

// Shape is the size of a baseline.
type Shape struct {
	// FileCount is rounded to fill whole directories. The tip takes about 1.7 KB a file in a pack.
	FileCount int
	// CommitCount is the length of the linear history.
	CommitCount int
}

// DefaultShape has a tip pack of about 5 MB.
var DefaultShape = Shape{FileCount: 3072, CommitCount: 500}

// FirstFilePath is a file of every baseline.
const FirstFilePath = "module0000/package0000/source_0000.go"

const (
	filesPerDirectory = 12
	// fileLevel is the depth of every file: root, module, package, file.
	fileLevel = 3
)

// node is a file or a directory of the baseline's tip.
type node struct {
	id       hash
	content  []byte
	children []*node
	// hashOffset is the position of id in the content of the parent directory.
	hashOffset int
}

// Baseline is an immutable generated repository with one branch.
type Baseline struct {
	// Pack holds every object.
	Pack []byte
	// TipObjects are the objects of a depth-1 clone.
	TipObjects ObjectSet

	root *node
	// commits are ordered oldest first.
	commits []hash
}

type baselineBuilder struct {
	*Baseline
	random     rand.PCG
	fanouts    [fileLevel]int
	entries    []byte
	entryCount int
}

// NewBaseline generates a baseline.
func NewBaseline(seed uint64, shape Shape) *Baseline {
	b := baselineBuilder{Baseline: &Baseline{TipObjects: ObjectSet{}}}
	b.random.Seed(seed, 0)
	directoryFanout := max(2, int(math.Round(math.Sqrt(float64(shape.FileCount)/filesPerDirectory))))
	b.fanouts = [...]int{directoryFanout, directoryFanout, filesPerDirectory}
	b.root = b.addNode(0)
	b.addHistory(shape.CommitCount)
	b.Pack = encodePack(b.entryCount, b.entries)
	return b.Baseline
}

// GetTip returns the newest commit.
func (b *Baseline) GetTip() object.ID { return b.commits[len(b.commits)-1].toID() }

func (b *baselineBuilder) addNode(level int) *node {
	n := &node{}
	if level == fileLevel {
		// Sizes are skewed, from about 1 KB to 27 KB.
		statementCount := 20 + b.random.Uint64()%21*(b.random.Uint64()%21)
		n.content = appendCode([]byte("package generated\n\nfunc init() {\n"), &b.random, int(statementCount))
		n.id = b.addTipObject(object.TypeBlob, n.content)
		return n
	}
	nameFormat := [fileLevel]string{"module%04d", "package%04d", "source_%04d.go"}[level]
	mode := [fileLevel]object.Mode{object.ModeTree, object.ModeTree, object.ModeFile}[level]
	for index := range b.fanouts[level] {
		child := b.addNode(level + 1)
		n.content = object.AppendTreeEntry(n.content, mode, fmt.Appendf(nil, nameFormat, index), child.id.toID())
		child.hashOffset = len(n.content) - len(child.id)
		n.children = append(n.children, child)
	}
	n.id = b.addTipObject(object.TypeTree, n.content)
	return n
}

func (b *baselineBuilder) addTipObject(objectType object.Type, content []byte) hash {
	added := revision{Object: Object{objectType, content}, id: computeHash(objectType, content)}
	b.TipObjects[added.id.toID()] = added.Object
	b.addEntry(&added)
	return added.id
}

func (b *baselineBuilder) addEntry(added *revision) {
	b.entries = added.appendEntry(b.entries)
	b.entryCount++
}

// addHistory adds commits that each differ from the tip in a few files, and then the tip.
// As in a repacked repository, the old versions are deltas on the newest.
func (b *baselineBuilder) addHistory(commitCount int) {
	var parent hash
	for range commitCount - 1 {
		branch := b.NewBranch(b.random.Uint64())
		parent = branch.applyCommit(&branch.tree, 1, parent, b.addEntry)
		b.commits = append(b.commits, parent)
	}
	content := append(appendCommit(nil, b.root.id, parent, len(b.commits)+1), "Release the baseline\n"...)
	b.commits = append(b.commits, b.addTipObject(object.TypeCommit, content))
}
