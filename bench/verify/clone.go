package verify

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"gitfleet/bench/stockgit"
	"gitfleet/internal/git/object"
)

// ErrUnverified reports large clones of which no copy was kept.
var ErrUnverified = errors.New("clones were not verified")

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

// CloneChecker has stock git verify each distinct clone once, in the background, and
// recognizes repetitions by a digest. Since ids are hashes, a pack that is connected from the
// expected tip is correct. It is safe for concurrent use.
type CloneChecker struct {
	// memoryLimit is the size up to which every clone is copied, to memory.
	memoryLimit   int
	verifications errgroup.Group

	mutex sync.Mutex
	// submitted holds the clones whose verification has begun.
	submitted map[cloneKey]bool
	// uncopied holds the other clones.
	uncopied map[cloneKey]bool
	// A larger clone is copied to a file only if it is the first or uncopied is not empty, and
	// only one at a time. That bounds disk use to one pack and its indexed copy.
	hasUsedFile, isUsingFile bool
	// deferred holds the copies that Wait verifies. Further ones may take deferrableBytes.
	deferred        map[cloneKey][]byte
	deferrableBytes int
}

// NewCloneChecker returns a checker that has verified nothing yet.
func NewCloneChecker() *CloneChecker {
	c := &CloneChecker{memoryLimit: 16 << 20, submitted: map[cloneKey]bool{}, uncopied: map[cloneKey]bool{}, deferred: map[cloneKey][]byte{}}
	c.verifications.SetLimit(runtime.GOMAXPROCS(0))
	return c
}

// DeferVerification leaves the verification of up to 8 GiB of further clones to Wait, so that
// it takes no CPU time from a load with many distinct clones.
func (c *CloneChecker) DeferVerification() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.deferrableBytes = 8 << 30
}

// deferCopy reports whether it has kept a copy of data for Wait.
func (c *CloneChecker) deferCopy(key cloneKey, data []byte) bool {
	c.mutex.Lock()
	c.deferrableBytes -= len(data)
	isDeferred := c.deferrableBytes > 0
	c.mutex.Unlock()
	if isDeferred {
		data = bytes.Clone(data)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.deferred[key] = data
	}
	return isDeferred
}

// Wait returns the first error of the verifications, after every Clone has been closed.
func (c *CloneChecker) Wait() error {
	for key, data := range c.deferred {
		c.verifications.Go(func() error { return verifyClone(bytes.NewReader(data), key) })
	}
	err := c.verifications.Wait()
	if err == nil && len(c.uncopied) > 0 {
		err = fmt.Errorf("%w: %d distinct packs above %d bytes", ErrUnverified, len(c.uncopied), c.memoryLimit)
	}
	return err
}

func (c *CloneChecker) acquireFile() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isUsingFile || c.hasUsedFile && len(c.uncopied) == 0 {
		return false
	}
	c.hasUsedFile, c.isUsingFile = true, true
	return true
}

func (c *CloneChecker) releaseFile() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isUsingFile = false
}

// registerClone reports whether the caller must verify its copy.
func (c *CloneChecker) registerClone(key cloneKey, hasCopy bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.submitted[key] {
		return false
	}
	if hasCopy {
		c.submitted[key] = true
		delete(c.uncopied, key)
	} else {
		c.uncopied[key] = true
	}
	return hasCopy
}

// Clone is an io.Writer that receives the pack of one clone.
type Clone struct {
	checker *CloneChecker
	digest  xxhash.Digest
	// The copy is head followed by tail. There is none if isLarge is set and tail is nil.
	head    []byte
	tail    *os.File
	isLarge bool
	// references counts the caller and the verification.
	references atomic.Int32
}

var clonePool = sync.Pool{New: func() any { return &Clone{} }}

// BeginClone returns an empty Clone, which the caller must close.
func (c *CloneChecker) BeginClone() *Clone {
	clone := clonePool.Get().(*Clone)
	*clone = Clone{checker: c, head: clone.head[:0]}
	clone.digest.Reset()
	clone.references.Store(1)
	return clone
}

// AllocateBuffers prepares the memory of cloneCount concurrent clones.
func (c *CloneChecker) AllocateBuffers(cloneCount int) {
	clones := make([]*Clone, cloneCount)
	for index := range clones {
		clones[index] = &Clone{head: bytes.Repeat([]byte{1}, c.memoryLimit)} // Writing makes the pages resident.
	}
	runtime.GC() // Two collections would empty the pool.
	for _, clone := range clones {
		clonePool.Put(clone)
	}
}

// Write implements io.Writer.
func (c *Clone) Write(data []byte) (_ int, err error) {
	if !c.isLarge && len(c.head)+len(data) > c.checker.memoryLimit {
		c.isLarge = true
		if c.checker.acquireFile() {
			if c.tail, err = os.CreateTemp("", "bench-clone-"); err != nil {
				c.checker.releaseFile()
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

// Close releases the copy, once no verification needs it.
func (c *Clone) Close() {
	if c.references.Add(-1) > 0 {
		return
	}
	if c.tail != nil {
		c.tail.Close()
		os.Remove(c.tail.Name())
		c.checker.releaseFile()
	}
	clonePool.Put(c)
}

// Submit checks the shallow list, and has CloneChecker.Wait fail unless the pack is a complete clone of tip.
func (c *Clone) Submit(tip object.ID, kind CloneKind, shallows []object.ID) error {
	var expected []object.ID
	if kind == ShallowClone {
		expected = []object.ID{tip}
	}
	if !slices.Equal(shallows, expected) {
		return Errorf("%s clone has the shallow list %v, expected %v", kind, shallows, expected)
	}
	key := cloneKey{tip, kind, c.digest.Sum64()}
	if c.checker.registerClone(key, !c.isLarge || c.tail != nil) && (c.isLarge || !c.checker.deferCopy(key, c.head)) {
		c.references.Add(1)
		c.checker.verifications.Go(func() error {
			defer c.Close()
			return c.verifyCopy(key)
		})
	}
	return nil
}

func (c *Clone) verifyCopy(key cloneKey) error {
	var data io.Reader = bytes.NewReader(c.head)
	if c.tail != nil {
		if _, err := c.tail.Seek(0, io.SeekStart); err != nil {
			return err
		}
		data = io.MultiReader(data, c.tail)
	}
	return verifyClone(data, key)
}

func verifyClone(data io.Reader, key cloneKey) error {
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
