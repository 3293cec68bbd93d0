package catalog

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestGetIdempotencyUsage_equalsTheSizeOfTheRetainedRecords(t *testing.T) {
	random, tokens := rand.New(rand.NewPCG(1, 2)), []model.TokenID{{1}, {2}, {}}
	var keys []*model.Idempotency
	for index := range 30 {
		keys = append(keys, &model.Idempotency{Key: [16]byte{byte(index)}, ChargedToken: tokens[index%len(tokens)]})
	}
	c := New(MemoryStore{}, 0, nullObserver{})
	for step := range int64(1000) {
		command := Command{Version: model.ClusterVersion4, Time: step * time.Hour.Milliseconds(), Expire: random.IntN(4) == 0}
		if !command.Expire {
			command.Idempotency, command.PutIdempotencyRecord = keys[random.IntN(len(keys))], make([]byte, 1+random.IntN(100))
		}
		require.NoError(t, applyNext(t, c, command).Err)
		if random.IntN(10) == 0 {
			c = reloadCatalog(c)
		}
		expected := map[model.TokenID]int64{}
		for _, key := range keys {
			if record, _ := c.GetIdempotencyRecord(key); record != nil && !key.ChargedToken.IsZero() {
				expected[key.ChargedToken] += int64(idempotencyRecordOverheadBytes + len(record))
			}
		}
		for _, token := range tokens {
			require.Equal(t, expected[token], c.GetIdempotencyUsage(token), "step %d", step)
		}
	}
	applyNext(t, c, Command{Version: model.ClusterVersion4, Time: math.MaxInt64, Expire: true})
	_, usage := findFirstRow[numberRow](&c.overlay, idempotencyUsageTable, "")
	require.Nil(t, usage)
}
