package connlimit

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

type fakeConn struct {
	entry            *Entry
	isBusy, isClosed bool
}

func addConn(limiter *Limiter) *fakeConn {
	conn := new(fakeConn)
	conn.entry = limiter.Add(func() { conn.isClosed = true })
	return conn
}

func TestLimiter_Add_sparesACommandBetweenItsRequests(t *testing.T) {
	const limit = 8
	limiter := NewLimiter("test", limit)
	client := addConn(limiter)
	for range 10 {
		client.entry.SetBusy(true)
		client.entry.SetBusy(false)
		for range limit - 1 {
			require.NotNil(t, addConn(limiter).entry)
		}
		require.False(t, client.isClosed)
	}
	for range 2 * limit {
		addConn(limiter)
	}
	require.True(t, client.isClosed)
}

func TestLimiter_Add_keepsLimitAndBusyConnections(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		limit := rapid.IntRange(1, 6).Draw(t, "limit")
		limiter := NewLimiter("test", limit)
		var open []*fakeConn
		for range 100 {
			index := rapid.IntRange(0, 2*limit).Draw(t, "index")
			switch {
			case index >= len(open):
				hasCapacity := len(open) < limit || slices.ContainsFunc(open, func(conn *fakeConn) bool { return !conn.isBusy })
				added := addConn(limiter)
				require.Equal(t, hasCapacity, added.entry != nil)
				require.Equal(t, hasCapacity, !added.isClosed)
				open = append(open, added)
			case rapid.IntRange(0, 3).Draw(t, "action") == 0:
				open[index].entry.Remove()
				open[index].isBusy, open[index].isClosed = false, true
			default:
				open[index].isBusy = !open[index].isBusy
				open[index].entry.SetBusy(open[index].isBusy)
			}
			open = slices.DeleteFunc(open, func(conn *fakeConn) bool {
				require.False(t, conn.isClosed && conn.isBusy)
				return conn.isClosed
			})
			require.Equal(t, len(open), limiter.Count())
			require.LessOrEqual(t, len(open), limit)
		}
	})
}
