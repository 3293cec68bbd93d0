package read

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestObserver_OnReset_keepsRefsOfOtherShards(t *testing.T) {
	s := &Service{refs: newRefCache()}
	own, other := model.NewRepoID(1), model.NewRepoID(2)
	for _, id := range []model.RepoID{own, other} {
		s.CacheRefs(id, 0, &model.RefList{})
	}
	(&observer{id: 1, refs: s.refs, cachedShards: &s.cachedShards}).OnReset()
	require.Equal(t, []model.RepoID{other}, slices.Collect(s.refs.Keys()))
}
