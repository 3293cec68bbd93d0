package actor

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// Random pushes create, move, rewind and delete refs, also to stored commits that no ref reaches, while the setting changes.
func TestHost_addedDanglingPointersMatchModel(t *testing.T) {
	const storedCount, pointerCount = 3, 40
	counts := map[string]int{}
	for seed := range uint64(20) {
		random, r := rand.New(rand.NewPCG(seed, 0)), newTestNode(t).createRepository()
		for index := range storedCount {
			r.push(newLFSWrite(index, true, 100))
		}
		// danglingOf has the dangling pointers in the history of each stored commit.
		danglingOf, commits, refs := map[object.ID]map[int]bool{}, []object.ID{}, map[string]object.ID{}
		for range 60 {
			update, data := model.RefUpdate{Name: []string{"refs/heads/a", "refs/heads/b", "refs/tags/c"}[random.IntN(3)]}, []byte(nil)
			if update.Old = refs[update.Name]; len(commits) > 0 && random.IntN(3) == 0 {
				update.New = commits[random.IntN(len(commits))]
			} else {
				var builder gittest.PackBuilder
				var parents []object.ID
				dangling, index := map[int]bool{}, random.IntN([]int{storedCount, 2 * storedCount, pointerCount}[random.IntN(3)])
				for _, parent := range random.Perm(len(commits))[:min(len(commits), random.IntN(3))] {
					parents = append(parents, commits[parent])
					maps.Copy(dangling, danglingOf[commits[parent]])
				}
				if index >= storedCount {
					dangling[index] = true
				}
				update.New = builder.AddCommit(encodeLFSPointer(index), parents...)
				danglingOf[update.New], data = dangling, builder.Encode()
			}
			added := maps.Clone(danglingOf[update.New])
			for _, id := range refs {
				maps.DeleteFunc(added, func(index int, _ bool) bool { return danglingOf[id][index] })
			}
			r.state.LFSMode = []model.LFSMode{model.LFSRequired, model.LFSOptional}[random.IntN(3)/2]
			result, isRejected := r.push(newMutation(data, update)).Results[0], r.state.LFSMode == model.LFSRequired && len(added) > 0
			counts[fmt.Sprintf("rejected %v, pack %v, dangling %v", isRejected, data != nil, len(danglingOf[update.New]) > 0)]++
			if isRejected {
				require.Contains(t, fmt.Sprint(result.Rejections), protocol.MissingLFSObjectReason, "seed %d", seed)
				continue
			}
			require.True(t, isFullyAccepted(result), "seed %d: %+v", seed, result)
			if refs[update.Name] = update.New; !slices.Contains(commits, update.New) {
				commits = append(commits, update.New)
			}
		}
	}
	require.Len(t, counts, 6, "%v", counts)
}

func TestHost_pruneOverridesAProtectionAndRejectsThePushThatReliesOnIt(t *testing.T) {
	for _, mode := range []model.LFSMode{model.LFSRequired, model.LFSOptional} {
		for _, isFork := range []bool{false, true} {
			r := newTestNode(t).createRepository()
			r.state.LFSMode = mode
			r.pushCommit(mainBranch)
			r.push(newLFSWrite(0, true, math.MaxUint32))
			if isFork {
				r = r.fork()
				r.state.LFSMode = mode
			}
			r.push(r.stageCollection(actorapi.CollectionRequest{IsImmediate: true, Time: 99_000}))
			require.False(t, r.hasLFSObject(0))

			relying := newBranchPush("relying", encodeLFSPointer(0))
			require.Contains(t, fmt.Sprint(r.push(relying).Results[0].Rejections), protocol.MissingLFSObjectReason)
			require.Equal(t, mode == model.LFSOptional, isFullyAccepted(r.push(newBranchPush("external", encodeLFSPointer(1))).Results[0]))
			require.True(t, isFullyAccepted(r.push(newLFSWrite(0, true, math.MaxUint32), relying).Results[1]))
		}
	}
}
