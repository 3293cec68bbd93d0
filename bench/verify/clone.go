package verify

import (
	"bytes"
	"errors"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"gitfleet/bench/stockgit"
	"gitfleet/internal/git/object"
)

// ErrUnverified reports a large clone with new content of which no copy was kept.
var ErrUnverified = errors.New("clone was not verified")

// CloneKind selects the objects of a clone.
type CloneKind string

// The kinds of clone.
const (
	FullClone     CloneKind = "full"
	ShallowClone  CloneKind = "depth-1"
	BloblessClone CloneKind = "blobless"
)

// cloneKey identifies a distinct response.
type cloneKey struct {
	tip    object.ID
	kind   CloneKind
	digest uint64
}

// CloneChecker has stock git verify each distinct clone once, and recognizes repetitions by
// a digest. Since ids are hashes, a pack that is connected from the expected tip is correct.
// It is safe for concurrent use.
type CloneChecker struct {
	// memoryLimit is the size up to which a clone is copied to memory.
	memoryLimit int
	// verdicts maps each cloneKey to its error. That is nil while the first clone is being
	// verified: repetitions do not wait, so verification holds up one client and not the load.
	verdicts sync.Map
	gitSlots chan struct{}
	// A larger clone is copied to a file only if no file has been verified since the last
	// ErrUnverified, and only by the holder of spoolLock. That bounds disk use to one pack.
	spoolLock       sync.Mutex
	hasVerifiedFile atomic.Bool
}

// NewCloneChecker returns a checker that has verified nothing yet.
func NewCloneChecker() *CloneChecker {
	return &CloneChecker{memoryLimit: 16 << 20, gitSlots: make(chan struct{}, runtime.GOMAXPROCS(0))}
}

// Clone is an io.Writer that receives the pack of one clone.
type Clone struct {
	checker *CloneChecker
	digest  xxhash.Digest
	// The copy is head followed by tail. There is none if isLarge is set and tail is nil.
	head    []byte
	tail    *os.File
	isLarge bool
}

var clonePool = sync.Pool{New: func() any { return &Clone{} }}

// BeginClone returns an empty Clone, which the caller must close.
func (c *CloneChecker) BeginClone() *Clone {
	clone := clonePool.Get().(*Clone)
	*clone = Clone{checker: c, head: clone.head[:0]}
	clone.digest.Reset()
	return clone
}

// Write implements io.Writer.
func (c *Clone) Write(data []byte) (_ int, err error) {
	if !c.isLarge && len(c.head)+len(data) > c.checker.memoryLimit {
		c.isLarge = true
		if !c.checker.hasVerifiedFile.Load() && c.checker.spoolLock.TryLock() {
			if c.tail, err = os.CreateTemp("", "bench-clone-"); err != nil {
				c.checker.spoolLock.Unlock()
				return 0, err
			}
		}
	}
	if !c.isLarge {
		c.head = append(c.head, data...)
	} else if c.tail != nil {
		if _, err := c.tail.Write(data); err != nil {
			return 0, err
		}
	}
	return c.digest.Write(data)
}

// Close releases the copy.
func (c *Clone) Close() {
	if c.tail != nil {
		c.tail.Close()
		os.Remove(c.tail.Name())
		c.checker.spoolLock.Unlock()
	}
	clonePool.Put(c)
}

// Check checks that the pack and the shallow list form a complete clone of tip.
func (c *Clone) Check(tip object.ID, kind CloneKind, shallows []object.ID) error {
	var expected []object.ID
	if kind == ShallowClone {
		expected = []object.ID{tip}
	}
	if !slices.Equal(shallows, expected) {
		return Errorf("%s clone has the shallow list %v, expected %v", kind, shallows, expected)
	}
	key := cloneKey{tip, kind, c.digest.Sum64()}
	if c.isLarge && c.tail == nil && !c.checker.waitForVerdict(key) {
		return ErrUnverified
	}
	verdict, isRepetition := c.checker.verdicts.LoadOrStore(key, nil)
	if !isRepetition {
		verdict = c.verifyCopy(key)
		c.checker.verdicts.Store(key, verdict)
	}
	if c.tail != nil {
		c.checker.hasVerifiedFile.Store(true)
	}
	err, _ := verdict.(error)
	return err
}

// waitForVerdict reports whether key is known, or becomes so through the clone that is being copied to a file.
func (c *CloneChecker) waitForVerdict(key cloneKey) bool {
	if _, found := c.verdicts.Load(key); found {
		return true
	}
	c.spoolLock.Lock()
	defer c.spoolLock.Unlock()
	_, found := c.verdicts.Load(key)
	if !found {
		c.hasVerifiedFile.Store(false)
	}
	return found
}

func (c *Clone) verifyCopy(key cloneKey) error {
	c.checker.gitSlots <- struct{}{}
	defer func() { <-c.checker.gitSlots }()
	var data io.Reader = bytes.NewReader(c.head)
	if c.tail != nil {
		if _, err := c.tail.Seek(0, io.SeekStart); err != nil {
			return err
		}
		data = io.MultiReader(data, c.tail)
	}
	directory, err := os.MkdirTemp("", "bench-verify-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	err = indexClone(directory, data, key)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok && exit.Exited() {
		return Errorf("%s clone of %s: %w", key.kind, key.tip, err)
	}
	return err
}

// indexClone runs the checks of `git clone` in an empty directory.
func indexClone(directory string, data io.Reader, key cloneKey) error {
	if _, err := stockgit.Run(directory, nil, "init", "--bare", "--template="); err != nil {
		return err
	}
	index := []string{"-c", "core.fsync=none", "index-pack", "--stdin"}
	walk := []string{"rev-list", "--objects", "--quiet", key.tip.String()}
	if key.kind == BloblessClone {
		walk = append(walk, "--filter=blob:none")
	} else {
		index = append(index, "--check-self-contained-and-connected")
	}
	if key.kind == ShallowClone {
		if err := os.WriteFile(filepath.Join(directory, "shallow"), []byte(key.tip.String()+"\n"), 0o600); err != nil {
			return err
		}
	}
	if _, err := stockgit.Run(directory, data, index...); err != nil {
		return err
	}
	_, err := stockgit.Run(directory, nil, walk...)
	return err
}
