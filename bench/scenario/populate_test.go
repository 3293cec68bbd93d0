package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestPopulate_choosesDistinctNamesInOwnedShards(t *testing.T) {
	run := &Run{namespace: "test"}
	owned := ownedShards{node: "n0", shardCount: 4, isOwned: []bool{3: true, 4: false}}
	names := map[string]bool{}
	for index := range 50 {
		name := formatForkName(run, index, owned)
		require.Equal(t, model.ShardID(3), model.FindShard(name, owned.shardCount))
		names[name] = true
	}
	require.Len(t, names, 50)
	require.Equal(t, "test/fork-7", formatForkName(run, 7, ownedShards{}))
}
