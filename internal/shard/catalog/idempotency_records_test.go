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

func TestReserveKey_bindsAKeyWhileACopyOfItsRequestMaySucceed(t *testing.T) {
	const copyCount, keyCount = 3, 300
	random, token := rand.New(rand.NewPCG(1, 2)), model.TokenID{1}
	c := New(MemoryStore{}, 0, nullObserver{})
	for keyIndex := range keyCount {
		key := model.Idempotency{Key: [16]byte{byte(keyIndex), byte(keyIndex >> 8)}, ChargedToken: token}
		other := key
		other.Fingerprint[0] = 1
		var hasReserved, isRefused [copyCount]bool
		for range 6 { // A reservation or a release can be repeated, and arrive late.
			index := random.IntN(copyCount)
			isRelease := hasReserved[index] && random.IntN(2) == 0
			hasReserved[index], isRefused[index] = true, isRefused[index] || isRelease
			reservation := &KeyReservation{Idempotency: key, Nonce: []byte{byte(index)}, IsRelease: isRelease}
			require.NoError(t, applyNext(t, c, Command{Version: model.ClusterVersion6, Time: 1, ReserveKey: reservation}).Err)
			if random.IntN(5) == 0 {
				c = reloadCatalog(c)
			}
			if hasReserved != isRefused {
				_, err := c.GetIdempotencyRecord(&other)
				require.Error(t, err)
			}
		}
	}
	for c.GetNextExpiry() != 0 {
		applyNext(t, c, Command{Version: model.ClusterVersion6, Time: math.MaxInt64, Expire: true})
	}
	require.Zero(t, c.GetIdempotencyUsage(token))
}

func TestReserveKey_leavesNoExpiryAfterARelease(t *testing.T) {
	c, key := New(MemoryStore{}, 0, nullObserver{}), model.Idempotency{ChargedToken: model.TokenID{1}}
	for index, isRelease := range []bool{false, false, true, true} {
		reservation := &KeyReservation{Idempotency: key, Nonce: []byte{1}, IsRelease: isRelease}
		require.NoError(t, applyNext(t, c, Command{Version: model.ClusterVersion6, Time: int64(index), ReserveKey: reservation}).Err)
		require.Equal(t, isRelease, c.GetNextExpiry() == 0)
		require.Equal(t, isRelease, c.GetIdempotencyUsage(key.ChargedToken) == 0)
	}
}
