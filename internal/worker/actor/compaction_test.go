package actor

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/support/prerequisite"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func TestHost_Compact_keepsConcurrentPushesAndIgnoresStaleResult(t *testing.T) {
	r := newTestNode(t).createRepository()
	var commits []object.ID
	pushCommits := func(count int) {
		for range count {
			commits = append(commits, r.pushCommit(mainBranch))
		}
	}
	pushCommits(54)
	require.Empty(t, r.stageCompaction().PendingPack)
	pushCommits(housekeeping.CompactionPackCount)
	first, second := r.stageCompaction(), r.stageCompaction()
	pushCommits(200)
	response := r.push(first, second)
	require.Equal(t, []int{0}, response.RowMutations)
	require.True(t, response.NeedsMinorCompaction)
	require.Nil(t, r.push(second).Effect)
	require.Equal(t, []int{0}, r.compact().RowMutations)

	r.checkpoint()
	r.node.restartHosts()
	view := r.openView()
	require.Len(t, view.Store.ListPacks(), 1)
	for _, id := range commits {
		_, _, err := view.Store.ReadObject(id)
		require.NoError(t, err)
	}
}

func TestHost_Compact_majorAndMinorCommitInEitherOrder(t *testing.T) {
	for first := range 2 {
		r := newTestNode(t).createRepository()
		var commits []object.ID
		for number := range 2 * housekeeping.CompactionPackCount {
			if commits = append(commits, r.pushCommit(mainBranch)); number == housekeeping.CompactionPackCount-1 {
				content := make([]byte, housekeeping.MajorPackBytes)
				_, _ = rand.NewChaCha8([32]byte{}).Read(content)
				var builder gittest.PackBuilder
				large := builder.AddCommit(content)
				r.pushLarge(builder.Encode(), model.RefUpdate{Name: "refs/heads/large", New: large})
			}
		}
		request := r.newStageRequest()
		request.IsMajor = true
		compactions := []actorapi.Mutation{r.stageRequest(request), r.stageCompaction()}
		response := r.push(compactions[first])
		require.Equal(t, first == 1, response.NeedsMajorCompaction)
		require.Equal(t, first == 0, response.NeedsMinorCompaction)
		r.push(compactions[1-first])

		r.checkpoint()
		r.node.restartHosts()
		view := r.openView()
		require.Len(t, view.Store.ListPacks(), 2)
		for _, id := range commits {
			_, _, err := view.Store.ReadObject(id)
			require.NoError(t, err)
		}
	}
}

func TestHost_Prepare_waitsForCompactionWhenBacklogged(t *testing.T) {
	r := newTestNode(t).createRepository()
	var mutations []actorapi.Mutation
	for index := range housekeeping.BacklogPackCount + 1 {
		id, data := r.node.newCommit()
		mutations = append(mutations, newMutation(data, newUpdate(fmt.Sprint("heads/", index), object.ID{}, id)))
	}
	r.push(mutations[1:]...)
	require.Equal(t, &actorapi.PrepareResponse{Backlogged: true, NeedsMinorCompaction: true}, r.push(mutations[0]))
	deletion := newMutation(nil, newUpdate("heads/1", mutations[1].Updates[0].New, object.ID{}))
	require.Equal(t, make([]model.PushResult, 1), r.push(deletion).Results, "a deletion does not wait")
	require.Equal(t, make([]model.PushResult, 2), r.push(mutations[0], r.stageCompaction()).Results)
	require.Equal(t, len(mutations)-1, r.openView().Refs.Len())
}

// modelRepository pairs a repository with the refs and commits that it must have.
type modelRepository struct {
	*testRepository
	refs    map[string]object.ID
	commits map[object.ID]bool
}

// TestHost_forkChainsMatchModel checks that no combination of pushes, restricted forks,
// flattening, checkpoints and restarts loses or leaks a ref or a commit.
func TestHost_forkChainsMatchModel(t *testing.T) {
	prerequisite.SkipIfShort(t)
	for seed, restrictionInterval := range []int{1000, 30, 3} {
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		node := newTestNode(t)
		parents := map[object.ID]object.ID{}
		chain := []*modelRepository{{node.createRepository(), map[string]object.ID{}, map[object.ID]bool{}}}
		for range 1200 {
			r := chain[max(0, len(chain)-1-random.IntN(4)/2)]
			name := fmt.Sprint("refs/tags/", random.IntN(8))
			old, exists := r.refs[name]
			switch choice := random.IntN(20); {
			case choice == 0:
				r.checkpoint()
			case choice == 1:
				node.restartHosts()
			case choice < 5 && exists:
				require.Zero(t, r.push(newMutation(nil, model.RefUpdate{Name: name, Old: old}), r.stageCompaction()).Results[0])
				delete(r.refs, name)
			case choice < 10 && r == chain[len(chain)-1] && exists && random.IntN(restrictionInterval) == 0:
				fork := &modelRepository{r.forkAt(name, ""), map[string]object.ID{name: old, mainBranch: old}, map[object.ID]bool{}}
				for id := old; !id.IsZero(); id = parents[id] {
					fork.commits[id] = true
				}
				chain = append(chain, fork)
			case choice < 10 && r == chain[len(chain)-1]:
				chain = append(chain, &modelRepository{r.fork(), maps.Clone(r.refs), maps.Clone(r.commits)})
			default:
				id := r.pushCommit(name)
				r.refs[name], r.commits[id], parents[id] = id, true, old
			}
		}
		require.Greater(t, len(chain), 5*actorapi.MaxAncestors)
		for depth, r := range chain {
			require.LessOrEqual(t, len(r.state.Lineage.Ancestors), actorapi.MaxAncestors+1)
			view := r.openView()
			require.Equal(t, r.refs, collectRefs(view), "seed %d, depth %d", seed, depth)
			require.Equal(t, len(r.refs), view.Refs.Len())
			for id := range parents {
				if _, _, err := view.Store.ReadObject(id); r.commits[id] != (err == nil && hasObject(view, id)) {
					t.Fatalf("seed %d, depth %d: commit %s is expected to be readable: %t, error: %v", seed, depth, id, r.commits[id], err)
				}
			}
		}
	}
}

func TestHost_ResolveForkPoint_rejectsWhatParentCannotSee(t *testing.T) {
	root := newTestNode(t).createRepository()
	task, solution := root.pushCommit(mainBranch), root.pushCommit(mainBranch)
	parent := root.forkAt("task", task.String())
	require.Equal(t, "task", parent.state.DefaultBranch)
	require.Equal(t, map[string]object.ID{"refs/heads/task": task}, collectRefs(parent.openView()))
	for _, request := range []actorapi.ForkPointRequest{
		{Ref: "main"}, {Commit: solution.String()}, {Commit: "abc"}, {Ref: "a..b", Commit: task.String()}, {Ref: "HEAD", Commit: task.String()},
	} {
		request.Repo = parent.fork().state
		_, err := root.node.host.ResolveForkPoint(t.Context(), &request)
		require.Equal(t, status.Invalid, status.GetCode(err), err)
	}
}

func TestHost_Prepare_waitsForTheFlatteningOfSupersededRefs(t *testing.T) {
	prerequisite.SkipIfShort(t)
	r, previous := newTestNode(t).createRepository(), object.ID{}
	for range 4 {
		tip := r.pushCommit(mainBranch)
		updates := make([]model.RefUpdate, 30_000)
		for index := range updates {
			updates[index] = model.RefUpdate{Name: fmt.Sprintf("refs/heads/%0200d", index), Old: previous, New: tip}
		}
		r.pushAccepted(newMutation(nil, updates...))
		r, previous = r.fork(), tip
	}
	expectedRefs := collectRefs(r.openView())
	response := r.prepare(newMutation(nil, model.RefUpdate{Name: "refs/heads/topic", New: previous}))
	require.True(t, response.Backlogged && response.NeedsMinorCompaction)
	require.Nil(t, r.compact().Change.Lineage, "one effect copies at most maxFlattenedRefs refs")
	require.Equal(t, expectedRefs, collectRefs(r.openView()))
	r.compact()
	r.node.restartHosts()
	require.Len(t, r.state.Lineage.Ancestors, 1)
	require.Equal(t, expectedRefs, collectRefs(r.openView()))
	r.pushCommit(mainBranch)
}
