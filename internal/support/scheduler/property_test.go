package scheduler

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

// model drives a Queue without goroutines, and recomputes its state from the list of requests.
type model struct {
	queue    *Queue
	requests []*node
}

func drawRequest(t *rapid.T) Request {
	request := Request{
		Key: Key{
			Namespace:  rapid.Uint64Range(0, 2).Draw(t, "namespace"),
			Family:     rapid.Uint64Range(0, 2).Draw(t, "family"),
			Repository: rapid.Uint64Range(10, 12).Draw(t, "repository"),
		},
		Size:   rapid.Int64Range(0, 6).Draw(t, "size"),
		IsLong: rapid.Bool().Draw(t, "is long"),
	}
	if rapid.Bool().Draw(t, "is preemptible") {
		request.Preempt = func() {}
	}
	return request
}

func (m *model) submitRequest(t *rapid.T) {
	added := m.queue.submit(drawRequest(t))
	m.requests = append(m.requests, added)
	if m.queue.tree.root.waitingCount > m.queue.config.MaxWaiting {
		excess := m.queue.tree.findExcess(added)
		require.Equal(t, pending, excess.state)
		for n := excess; n.parent != nil; n = n.parent {
			for _, sibling := range n.parent.backlog {
				require.LessOrEqual(t, sibling.waitingCount, n.waitingCount, "a longer backlog was spared")
			}
		}
		m.endRequest(excess)
	}
}

func (m *model) endRequest(request *node) {
	m.requests = slices.DeleteFunc(m.requests, func(other *node) bool { return other == request })
	if request.state == pending {
		m.queue.refuse(request)
	} else {
		m.queue.release(request)
	}
}

func (m *model) checkInvariants(t *rapid.T) {
	config := m.queue.config
	heldUnits, holderCounts, waitingCounts := map[*node]int64{}, map[*node]int{}, map[*node]int{}
	var unitsByState [stateCount]int64
	for _, request := range m.requests {
		for n := request.parent; n != nil; n = n.parent {
			if request.state == pending {
				waitingCounts[n]++
			} else {
				heldUnits[n] += request.request.Size
				holderCounts[n]++
			}
		}
		if request.state != pending {
			unitsByState[request.state] += request.request.Size
		}
	}
	require.Equal(t, unitsByState, m.queue.unitsByState)
	require.LessOrEqual(t, heldUnits[&m.queue.tree.root]-unitsByState[exempt], config.Capacity)
	require.LessOrEqual(t, unitsByState[runningLong], config.LongCapacity)
	require.LessOrEqual(t, waitingCounts[&m.queue.tree.root], config.MaxWaiting)
	for _, account := range m.queue.tree.accounts {
		require.Positive(t, holderCounts[account]+waitingCounts[account], "an unused account was kept")
		require.Equal(t, heldUnits[account], account.heldUnits)
		require.Equal(t, waitingCounts[account], account.waitingCount)
		if config.Share > 0 && account.parent != &m.queue.tree.root && holderCounts[account] > 1 {
			require.LessOrEqual(t, account.heldUnits, config.Share)
		}
	}
	for l := range laneCount {
		expected, isFound := findNextSize(&m.queue.tree.root, l)
		next := m.queue.tree.findNext(l)
		require.Equal(t, isFound, next != nil)
		if isFound {
			require.Equal(t, expected, next.request.Size)
		}
	}
	if next := m.queue.findNext(); next != nil {
		require.False(t, m.queue.hasCapacity(next), "the next request fits but waits")
	}
	require.False(t, len(m.requests) > 0 && heldUnits[&m.queue.tree.root] == 0, "requests wait for an idle queue")
	// The quantum is 0, so preemptible requests above the long capacity must yield to a short one.
	if short := m.queue.tree.findNext(shortLane); config.Reclaim == PreemptLong && short != nil &&
		heldUnits[&m.queue.tree.root]-unitsByState[preempted]+short.request.Size > config.Capacity {
		require.Nil(t, m.queue.reclaimable.oldest)
		require.LessOrEqual(t, unitsByState[runningLong]+unitsByState[demoted], config.LongCapacity)
	}
}

// findNextSize selects the next request below n by a full scan, without the heaps.
func findNextSize(n *node, l lane) (size int64, isFound bool) {
	if len(n.backlog) == 0 {
		return n.request.Size, n.parent != nil && n.request.getLane() == l
	}
	var best *node
	for _, child := range n.backlog {
		childSize, isWaiting := findNextSize(child, l)
		if !isWaiting || !child.isWithinShare(childSize) {
			continue
		}
		getRank := func(n *node, size int64) []int64 {
			return []int64{n.heldUnits + size, int64(n.dueAt), int64(n.sequence)}
		}
		if best == nil || slices.Compare(getRank(child, childSize), getRank(best, size)) < 0 {
			best, size = child, childSize
		}
	}
	return size, best != nil
}

func TestQueue_keepsLimitsAndOrder(t *testing.T) {
	propertytest.Check(t, func(t *rapid.T) {
		capacity := rapid.Int64Range(1, 12).Draw(t, "capacity")
		share := rapid.Int64Range(0, capacity).Draw(t, "share")
		m := &model{queue: NewQueue(Config{
			Capacity: capacity, LongCapacity: rapid.Int64Range(0, capacity).Draw(t, "long capacity"),
			Share: share, FamilyShare: share, MaxWaiting: rapid.IntRange(0, 20).Draw(t, "max waiting"),
			Reclaim: Reclaim(rapid.IntRange(0, int(ExemptLong)).Draw(t, "reclaim")),
		})}
		t.Repeat(map[string]func(*rapid.T){
			"": m.checkInvariants, "submit": m.submitRequest, "submit again": m.submitRequest,
			"end": func(t *rapid.T) {
				if len(m.requests) > 0 {
					m.endRequest(m.requests[rapid.IntRange(0, len(m.requests)-1).Draw(t, "index")])
				}
			},
		})
		for len(m.requests) > 0 {
			m.endRequest(m.requests[slices.IndexFunc(m.requests, func(request *node) bool { return request.state != pending })])
			m.checkInvariants(t)
		}
		require.Empty(t, m.queue.tree.accounts)
	})
}
