package core

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/model"
	"gitfleet/internal/support/propertytest"
)

func TestLeaderLog_givesAReaderTheLatestLeaderOfEveryShardOnce(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		var log *leaderLog
		var cursor, term, bootID uint64
		var expected, received map[model.ShardID]model.LeaderChange
		restartNode := func(*rapid.T) {
			bootID += 0x9e3779b97f4a7c15
			log, expected, received = newLeaderLog(bootID), map[model.ShardID]model.LeaderChange{}, map[model.ShardID]model.LeaderChange{}
		}
		readChanges := func(t *rapid.T) (isComplete bool) {
			listed := log.listChanges(cursor)
			if listed == nil {
				return true
			}
			require.LessOrEqual(t, len(listed.Changes), maxListedLeaderChanges)
			for _, change := range listed.Changes {
				require.True(t, change == expected[change.Shard] && change != received[change.Shard], "%+v is outdated or repeated", change)
				received[change.Shard] = change
			}
			cursor = listed.Cursor
			return false
		}
		restartNode(t)
		t.Repeat(map[string]func(*rapid.T){
			"restart": restartNode,
			"elect": func(t *rapid.T) {
				first := rapid.IntRange(0, 400).Draw(t, "first shard")
				for offset := range rapid.IntRange(1, 400).Draw(t, "shard count") {
					term++
					change := model.LeaderChange{Shard: model.ShardID(first + offset), Leader: model.NodeID(term%3 + 1), Term: term}
					expected[change.Shard] = change
					log.addChange(change)
				}
				require.LessOrEqual(t, len(log.entries), 2*len(expected))
			},
			"read": func(t *rapid.T) { readChanges(t) },
			"read all": func(t *rapid.T) {
				for !readChanges(t) {
				}
				require.Len(t, received, len(expected))
				for shard, change := range expected {
					require.True(t, received[shard] == change, "%+v is missing", change)
				}
			},
		})
	})
}

func TestListLeaderChanges_namesTheNewLeaderOnEveryReplica(t *testing.T) {
	g, first, second, _ := startThreeVoters(t)
	cursors := map[*testNode]uint64{}
	for _, n := range g.nodes {
		cursors[n] = n.node.ListLeaderChanges(1).Cursor
	}
	g.runTicks(longTicks)
	for n, cursor := range cursors {
		require.Nil(t, n.node.ListLeaderChanges(cursor))
	}
	require.NoError(t, first.TransferLeadership(second.id))
	g.runTicks(longTicks)
	for n, cursor := range cursors {
		require.Equal(t, []model.LeaderChange{{Shard: second.shard, Leader: second.id, Term: second.log.term}}, n.node.ListLeaderChanges(cursor).Changes)
	}
}
