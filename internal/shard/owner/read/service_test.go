package read

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestObserver_OnReset_keepsRefsOfOtherShards(t *testing.T) {
	refs := newRefCache()
	own, other := model.NewRepoID(1), model.NewRepoID(2)
	for _, id := range []model.RepoID{own, other} {
		refs.Set(id, cachedRefs{list: &model.RefList{}})
	}
	(&observer{id: 1, refs: refs}).OnReset()
	require.Equal(t, []model.RepoID{other}, slices.Collect(refs.Keys()))
}
