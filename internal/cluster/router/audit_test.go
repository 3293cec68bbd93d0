package router

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
)

// auditShardModel is a shard whose clock can be far behind those of the others.
type auditShardModel struct {
	seal      uint64
	positions []model.AuditPosition
}

// Every seventh record is large enough to end a page early.
func (s *auditShardModel) readPage(call *shardapi.ReadAuditCall) (page shardapi.AuditPage) {
	s.seal = max(s.seal, call.Until.Sequence)
	for _, position := range s.positions {
		if position.Compare(call.After) > 0 && (call.Until.Sequence == 0 || position.Compare(call.Until) <= 0) {
			entry := shardapi.AuditEntry{Position: position}
			if position.Sequence%7 == 0 {
				entry.TextBytes = maxAuditPageTextBytes / 4
			}
			page.Entries = append(page.Entries, entry)
		}
	}
	page.KeepFirst(call.Limit)
	return page
}

func TestReadSealedAuditPage_returnsEachRecordOnceWhileShardsAddRecords(t *testing.T) {
	t.Parallel()
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		shards := make([]auditShardModel, 2+random.IntN(8))
		var stored, returned []model.AuditPosition
		addRecords := func(count int) {
			for range count {
				index := min(random.IntN(2*len(shards)), len(shards)-1) // The last shard has most records.
				shards[index].seal += 1 + random.Uint64N(uint64(5*(len(shards)-index)*(len(shards)-index)))
				position := model.AuditPosition{Sequence: shards[index].seal, Shard: model.ShardID(index + 1)}
				shards[index].positions, stored = append(shards[index].positions, position), append(stored, position)
			}
		}
		addRecords(random.IntN(200))
		call := shardapi.ReadAuditCall{Limit: 1 + random.IntN(80)}
		for round := 0; round < 20 || len(returned) < len(stored); round++ {
			storedCount := len(stored)
			page, err := readSealedAuditPage(call, func(call *shardapi.ReadAuditCall) (shardapi.AuditPage, error) {
				var parts []shardapi.AuditPage
				for index := range shards {
					if round < 20 {
						addRecords(random.IntN(2))
					}
					if parts = append(parts, shards[index].readPage(call)); random.IntN(2) == 0 {
						parts = []shardapi.AuditPage{mergeAuditPages(call, parts)} // An inner node of the tree.
					}
				}
				return mergeAuditPages(call, parts), nil
			})
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Entries), call.Limit)
			require.True(t, round < 20 || len(page.Entries) > 0, "seed %d: a record precedes a returned cursor", seed)
			textBytes := 0
			for _, entry := range page.Entries {
				returned, call.After = append(returned, entry.Position), entry.Position
				textBytes += entry.TextBytes
			}
			require.LessOrEqual(t, textBytes, maxAuditPageTextBytes, "seed %d", seed)
			isUnread := func(position model.AuditPosition) bool { return position.Compare(call.After) > 0 }
			require.True(t, page.HasMore || !slices.ContainsFunc(stored[:storedCount], isUnread), "seed %d: the last page lacks an earlier record", seed)
		}
		slices.SortFunc(stored, model.AuditPosition.Compare)
		require.Equal(t, stored, returned, "seed %d", seed)
	}
}
