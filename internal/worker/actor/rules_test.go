package actor

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

func TestHost_Prepare_comparesTheOldValueOfEveryKindOfUpdate(t *testing.T) {
	r := newTestNode(t).createRepository()
	values := []object.ID{{}, r.pushCommit(mainBranch), r.pushCommit(mainBranch), r.pushCommit(mainBranch)}
	for _, name := range []string{"refs/heads/topic", "refs/tags/v1", "refs/locks/a"} {
		for index, current := range values {
			if index > 0 {
				r.pushAccepted(newMutation(nil, model.RefUpdate{Name: name, Old: values[index-1], New: current}))
			}
			for _, repository := range []*testRepository{r, r.fork()} {
				for pair := range len(values) * len(values) {
					update := model.RefUpdate{Name: name, Old: values[pair/len(values)], New: values[pair%len(values)]}
					if update.Old != update.New {
						response := repository.prepare(newMutation(nil, update))
						require.Equal(t, update.Old == current, response.Results[0].Rejections == nil, "%+v at %s", update, current)
						require.Equal(t, update.Old == current, response.Effect != nil)
					}
				}
			}
		}
	}
}

func TestHost_Prepare_refusesARefToAHiddenCommit(t *testing.T) {
	parent := newTestNode(t).createRepository()
	visible, hidden := parent.pushCommit(mainBranch), parent.pushCommit(mainBranch)
	fork := parent.forkAt("", visible.String())
	fork.pushAccepted(newMutation(nil, model.RefUpdate{Name: "refs/heads/visible", New: visible}))
	require.NotEmpty(t, fork.push(newMutation(nil, model.RefUpdate{Name: "refs/heads/hidden", New: hidden})).Results[0].Rejections)
}

func TestHost_OpenView_refusesADatabaseOfAnotherHistory(t *testing.T) {
	r := newTestNode(t).createRepository()
	r.pushCommit(mainBranch)
	r.checkpoint()
	r.state.EffectID++
	_, err := tryCallHost(r.node, (*Host).OpenView, &r.state)
	require.Equal(t, status.Corrupt, status.GetCode(err))
}

func TestDeriveSpec_computeKey_differsForEveryInput(t *testing.T) {
	node, keys := newTestNode(t), map[[16]byte]bool{}
	for range 2 {
		r := node.createRepository()
		var builder gittest.PackBuilder
		first := builder.AddCommit(nil)
		second := builder.AddCommit([]byte("second"), first)
		r.pushAccepted(newMutation(builder.Encode(), model.RefUpdate{Name: mainBranch, New: second}))
		r.pushCommit(mainBranch)
		specs := []deriveSpec{{Root: first}, {Root: second}, {Root: first, FurtherRoots: []object.ID{second}}}
		for _, derivedKey := range []uploadpack.DerivedPackKey{
			{}, {PackCount: 1}, {Tips: []byte{1}}, {Excludes: []byte{1}}, {Grafts: []byte{1}}, {FilterKind: 1}, {BlobLimit: 1}, {AllowsOffsetDeltas: true}, {AllowsThin: true},
		} {
			derivedKey.PackCount++
			specs = append(specs, deriveSpec{Clone: &derivedKey})
		}
		for index, spec := range specs {
			key, err := spec.computeKey(r.openView().Store)
			require.NoError(t, err)
			require.False(t, keys[key], "spec %d", index)
			keys[key] = true
		}
	}
}

// Replicas delete a retired extent, and never copy one that was not added.
func TestHost_Compact_publishesExactlyTheFilesOfItsPacks(t *testing.T) {
	for first := range 2 {
		r, published := newTestNode(t).createRepository(), map[model.ExtentID]bool{}
		checkChange := func(response *actorapi.PrepareResponse) {
			for _, extent := range response.Change.AddedExtents {
				published[extent.ID] = true
			}
			for _, id := range response.Change.RetiredExtents {
				delete(published, id)
			}
			own, err := new(layer.Layer).ApplyEncodedDelta(callHost(r.node, (*Host).ExportLayer, new(r.state.GetLayerID())).Data)
			require.NoError(t, err)
			expected := map[model.ExtentID]bool{}
			for _, stored := range own.Packs {
				for _, extent := range stored.ListFiles() {
					expected[extent.ID] = true
				}
			}
			require.Equal(t, expected, published)
		}
		for number := range 2 * housekeeping.CompactionPackCount {
			r.pushCommit(mainBranch)
			size := map[int]int{1: 100, housekeeping.CompactionPackCount - 1: housekeeping.MajorPackBytes, housekeeping.CompactionPackCount + 1: 200}[number]
			if size > 0 {
				large := newFileCommit(fmt.Sprint(number), newRandomContent(size))
				checkChange(r.pushLarge(large.Pack, large.Updates...))
			}
		}
		request := r.newStageRequest()
		request.IsMajor = true
		compactions := []actorapi.Mutation{r.stageRequest(request), r.stageCompaction()}
		checkChange(r.push(compactions[first]))
		checkChange(r.push(compactions[1-first]))
	}
}
