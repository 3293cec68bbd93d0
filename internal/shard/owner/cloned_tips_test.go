package owner

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

func TestClonedTipCache_advertisesACloneThatIs500ClonesBehind(t *testing.T) {
	cache := newClonedTipCache()
	var tips []object.ID
	for index := range 501 {
		tips = append(tips, gittest.ComputeID(object.TypeCommit, fmt.Append(nil, index)))
		cache.addTips(tipKey{}, tips[index:])
	}
	var list model.RefList
	cache.extendHaves(tipKey{}, &list)
	require.ElementsMatch(t, tips, list.Haves)
}
