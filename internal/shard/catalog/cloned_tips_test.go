package catalog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestAddClonedTips_keepsTheNewestOnceAndEndsWithTheRepository(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	var expected []byte
	for index := range MaxClonedTips + 5 {
		hash := fmt.Appendf(nil, "%020d", index)
		expected = slices.Concat(hash, expected)
		for range 2 {
			applyNext(t, c, Command{AddClonedTips: &ClonedTips{Repo: id, Hashes: hash}})
		}
	}
	applyNext(t, c, Command{AddClonedTips: &ClonedTips{Repo: id, CollectedSeq: 1, Hashes: make([]byte, 20)}})
	require.Equal(t, expected[:20*MaxClonedTips], c.GetClonedTips(c.GetRepository(id)).Hashes)

	applyNext(t, c, Command{Delete: &id})
	applyNext(t, c, Command{Purge: &id})
	require.Empty(t, c.GetClonedTips(&model.Repository{State: model.RepoState{ID: id}, HasClonedTips: true}).Hashes)
}
