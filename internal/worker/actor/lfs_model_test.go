package actor

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/lfs"
	"gitfleet/internal/git/lfsstore"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
)

// This file adds LFS objects to the model of collections. Commits point to a small pool of objects whether or not
// the repository has them, so there are pointers to absent, hidden and collected ones.

const (
	lfsPoolSize = 48
	// lfsProtectionSteps is the duration of a protection, in the unit of sharingGraph.time.
	lfsProtectionSteps = 12
)

func generateLFSObject(index int) ([]byte, lfs.Pointer) {
	content := bytes.Repeat(fmt.Append(nil, index, " "), []int{1, 10, 100, 40_000}[index%8/2])
	return content, lfs.Pointer{OID: sha256.Sum256(content), Size: int64(len(content))}
}

// lfsState has the indexes in the pool of the objects that the last check found, or that were added since, and
// the end of their protections.
type lfsState struct {
	visible        map[int]bool
	protectedUntil map[int]uint32
}

// generatePointer returns nil unless the next blob is to be a pointer.
func (g *sharingGraph) generatePointer() *generatedObject {
	if g.pointerIndexes == nil || g.random.IntN(2) == 0 {
		return nil
	}
	index := g.random.IntN(lfsPoolSize)
	_, pointer := generateLFSObject(index)
	blob := &generatedObject{objectType: object.TypeBlob, content: pointer.Encode()}
	if g.random.IntN(4) == 0 {
		blob.content = bytes.ReplaceAll(blob.content, []byte("\n"), []byte("\r\n"))
	}
	g.pointerIndexes[g.addObject(blob)] = index
	return blob
}

// selectLinked returns those of objects that a pointer among ids names.
func (g *sharingGraph) selectLinked(objects map[int]bool, ids idSet) map[int]bool {
	linked := map[int]bool{}
	for id, index := range g.pointerIndexes {
		if ids[id] && objects[index] {
			linked[index] = true
		}
	}
	return linked
}

// writeLFSObjects advances the time, and uploads objects or asks whether they are stored.
func (r *collectedRepository) writeLFSObjects(t *testing.T) {
	g := r.graph
	if g.pointerIndexes == nil {
		return
	}
	g.time++
	r.state.LFSMode = model.LFSOptional
	for range g.random.IntN(3) {
		index := g.random.IntN(lfsPoolSize)
		mutation := newLFSWrite(index, g.random.IntN(2) == 0, g.time+lfsProtectionSteps)
		write, result := mutation.LFS, r.push(mutation).Results[0]
		isStored := len(result.Rejections) == 0 || result.Rejections[0] == ""
		require.Equal(t, write.HasContent || r.lfs.visible[index], isStored)
		if isStored {
			r.lfs.visible[index], r.lfs.protectedUntil[index] = true, write.ProtectedUntil
		}
	}
}

// selectRequiredLFSObjects returns the objects that r must keep.
func (r *collectedRepository) selectRequiredLFSObjects() map[int]bool {
	required := r.graph.selectLinked(r.lfs.visible, r.visible)
	for index, until := range r.lfs.protectedUntil {
		if until > r.graph.time {
			required[index] = true
		}
	}
	return required
}

// checkLFSObjects requires that no object has appeared, that the required ones are intact, and that no client can name a part.
func (r *collectedRepository) checkLFSObjects(t *testing.T, view *View) {
	if r.graph.pointerIndexes == nil {
		return
	}
	required := r.selectRequiredLFSObjects()
	for index := range lfsPoolSize {
		expected, pointer := generateLFSObject(index)
		objects, err := view.Visibility.FindLFSObjects([]lfs.OID{pointer.OID})
		require.NoError(t, err)
		if !objects[0].Matches(pointer) {
			require.False(t, required[index], "LFS object %d is missing", index)
			delete(r.lfs.visible, index)
			continue
		}
		require.True(t, r.lfs.visible[index], "LFS object %d has become visible", index)
		content, err := io.ReadAll(lfsstore.NewReader(view.Store, objects[0]))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, content))
		require.False(t, hasObject(view, pointer.OID.GetKey(r.state.Format)))
	}
}

// inheritLFSObjects gives fork the state that its creation from r promises.
func (r *collectedRepository) inheritLFSObjects(fork *collectedRepository, isRestricted bool) {
	fork.lfs = lfsState{visible: maps.Clone(r.lfs.visible), protectedUntil: maps.Clone(r.lfs.protectedUntil)}
	if isRestricted {
		fork.lfs = lfsState{visible: r.graph.selectLinked(r.lfs.visible, fork.visible), protectedUntil: map[int]uint32{}}
	}
}

// canRestrictTo reports whether ResolveForkPoint accepts root.
func (r *collectedRepository) canRestrictTo(t *testing.T, root object.ID, counts map[string]int) bool {
	view := r.openView()
	defer view.Release()
	isSafe, err := view.Visibility.CanRestrictTo(root)
	require.NoError(t, err)
	if !isSafe {
		counts["restriction refused"]++
	}
	return isSafe
}

// canRestrictToBranches reports whether ResolveForkPoint accepts any selection of the branches.
func (r *collectedRepository) canRestrictToBranches(t *testing.T, counts map[string]int) bool {
	for _, name := range slices.Sorted(maps.Keys(r.refs)) {
		if strings.HasPrefix(name, "refs/heads/") && !r.canRestrictTo(t, r.refs[name], counts) {
			return false
		}
	}
	return true
}

func TestHost_collectionsOfLFSObjectsMatchModel(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	counts := map[string]int{}
	for seed := range *collectionSeedCount / 2 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { runCollectionModel(t, seed, map[object.ID]int{}, counts) })
	}
	for _, name := range []string{"restriction refused", "outdated", "updated from the parent", "immediate true", "immediate false"} {
		require.Contains(t, counts, name)
	}
	t.Log(counts)
}
