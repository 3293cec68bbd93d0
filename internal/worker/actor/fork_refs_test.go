package actor

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

func sortRefs(refs map[string]object.ID) (sorted []model.Ref) {
	for _, name := range slices.Sorted(maps.Keys(refs)) {
		sorted = append(sorted, model.Ref{Name: name, ID: refs[name]})
	}
	return sorted
}

func (r *testRepository) forkWithRefs(refs map[string]object.ID) *testRepository {
	return r.forkWith(actorapi.ForkPointRequest{Refs: sortRefs(refs)})
}

func TestHost_ResolveForkPoint_checksEveryRefAndTheForkPoint(t *testing.T) {
	root := newTestNode(t).createRepository()
	base, task, solution := root.pushCommit(mainBranch), root.pushCommit(mainBranch), root.pushCommit(mainBranch)
	side := root.pushCommit("refs/heads/side")
	parent := root.forkWithRefs(map[string]object.ID{mainBranch: task, "refs/heads/side": side, "refs/tags/base": base})
	require.Equal(t, task, *parent.state.ForkPoint)
	for index, request := range []actorapi.ForkPointRequest{
		{Refs: sortRefs(map[string]object.ID{"refs/heads/side": side})},
		{Refs: sortRefs(map[string]object.ID{mainBranch: task, "refs/heads/solution": solution})},
		{Refs: sortRefs(map[string]object.ID{mainBranch: task, "refs/land/main": task})},
		{Refs: sortRefs(map[string]object.ID{mainBranch: task, "side": task})},
		{Refs: sortRefs(map[string]object.ID{mainBranch: task, "refs/heads/main-2": task, "refs/heads/main/a": task})},
		{Refs: sortRefs(map[string]object.ID{mainBranch: object.NewID(slices.Concat(task.Bytes(), slices.Repeat([]byte{1}, 12)))})},
		{Refs: sortRefs(map[string]object.ID{mainBranch: task}), ForkPoint: side.String()},
		{Refs: sortRefs(map[string]object.ID{mainBranch: task}), ForkPoint: solution.String()},
		{Commit: base.String(), ForkPoint: task.String()},
	} {
		request.Repo = parent.fork().state
		_, err := root.node.host.ResolveForkPoint(t.Context(), &request)
		require.Equal(t, status.Invalid, status.GetCode(err), "request %d: %v", index, err)
	}
	fork := parent.forkWith(actorapi.ForkPointRequest{Refs: sortRefs(map[string]object.ID{mainBranch: side, "refs/heads/a": task}), ForkPoint: base.String()})
	require.Equal(t, base, *fork.state.ForkPoint)
	view := fork.openView()
	require.True(t, hasObject(view, side) && hasObject(view, task) && hasObject(view, base))
	require.False(t, hasObject(view, solution))
}
