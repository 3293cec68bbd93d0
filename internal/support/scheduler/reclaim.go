package scheduler

import (
	"slices"
	"time"
)

// Reclaim is how a full Queue makes room for a short request.
type Reclaim uint8

const (
	// WaitForRelease takes no units back.
	WaitForRelease Reclaim = iota
	// PreemptLong preempts a request that has run for Config.Quantum, while such requests and
	// the long ones exceed Config.LongCapacity. Its holder asks again with Request.IsLong.
	PreemptLong
	// PreemptLargest makes room for a request that has waited for Config.Quantum, at the expense of
	// an account that would still hold as much as the waiting one.
	PreemptLargest
	// ExemptLong stops counting a request against Config.Capacity once it has run for Config.Quantum.
	// It still counts against Config.Share. That suits slots for work that waits elsewhere.
	ExemptLong
)

// maxCandidateCount bounds the running requests that one preemption compares.
const maxCandidateCount = 64

// reclaimUnits reports whether it has freed units at once.
func (q *Queue) reclaimUnits(short *node) bool {
	candidates := &q.reclaimable
	switch q.config.Reclaim {
	case WaitForRelease:
		return false
	case ExemptLong:
		return q.endQuantums(exempt)
	case PreemptLong:
		q.endQuantums(demoted)
		candidates = &q.demoted
	case PreemptLargest:
		if remaining := short.dueAt + q.config.Quantum - q.getTime(); remaining > 0 {
			q.scheduleDispatch(remaining)
			return false
		}
	}
	for candidates.newest != nil && q.getCountedUnits()-q.unitsByState[preempted]+short.request.Size > q.config.Capacity {
		chosen := candidates.findLargest()
		if q.config.Reclaim == PreemptLong && q.unitsByState[runningLong]+q.unitsByState[demoted] <= q.config.LongCapacity ||
			q.config.Reclaim == PreemptLargest && !holdsMore(chosen, short) {
			break
		}
		q.setState(chosen, preempted)
		q.metrics.preemptions.Inc()
		chosen.request.Preempt()
	}
	return false
}

// endQuantums moves the requests that have run for Config.Quantum to state, and reports whether
// there were any. It schedules a dispatch for the end of the next quantum.
func (q *Queue) endQuantums(state requestState) (hasMoved bool) {
	for now := q.getTime(); q.reclaimable.oldest != nil; hasMoved = true {
		request := q.reclaimable.oldest
		if remaining := request.grantedAt + q.config.Quantum - now; remaining > 0 {
			q.scheduleDispatch(remaining)
			break
		}
		if q.setState(request, state); state == demoted {
			q.demoted.add(request)
		}
	}
	return hasMoved
}

// ExemptOldest ends the quantum of up to count running requests under ExemptLong, oldest first, as far as others wait for their units.
func (q *Queue) ExemptOldest(count int64) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for ; count > 0 && q.reclaimable.oldest != nil && q.findNext() != nil; count-- {
		q.setState(q.reclaimable.oldest, exempt)
		q.dispatch()
	}
}

// scheduleDispatch keeps a running timer that is early enough.
func (q *Queue) scheduleDispatch(delay time.Duration) {
	now := q.getTime()
	if now < q.nextDispatch && q.nextDispatch <= now+delay+time.Millisecond {
		return
	}
	q.nextDispatch = now + delay
	time.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.dispatch()
	})
}

// listAccounts returns the accounts of request from its namespace down, and then request itself.
func listAccounts(request *node, path []*node) []*node {
	for n := request; n.parent != nil; n = n.parent {
		path = append(path, n)
	}
	slices.Reverse(path)
	return path
}

// findSiblings returns the ancestors of two different requests at the first depth where they differ.
func findSiblings(a, b *node) (*node, *node) {
	var pathA, pathB [4]*node
	accountsA, accountsB := listAccounts(a, pathA[:0]), listAccounts(b, pathB[:0])
	depth := 0
	for accountsA[depth] == accountsB[depth] {
		depth++
	}
	return accountsA[depth], accountsB[depth]
}

func holdsMore(running, waiting *node) bool {
	holder, waiter := findSiblings(running, waiting)
	return holder.heldUnits-running.request.Size >= waiter.heldUnits+waiting.request.Size
}

// requestList is a list of running requests that needs no allocation.
type requestList struct{ oldest, newest *node }

func (l *requestList) add(request *node) {
	request.list, request.older, request.newer = l, l.newest, nil
	if l.newest != nil {
		l.newest.newer = request
	} else {
		l.oldest = request
	}
	l.newest = request
}

func (l *requestList) remove(request *node) {
	if request.older != nil {
		request.older.newer = request.newer
	} else {
		l.oldest = request.newer
	}
	if request.newer != nil {
		request.newer.older = request.older
	} else {
		l.newest = request.older
	}
	request.list = nil
}

// findLargest returns a request of the account that holds the most. Among equals it returns the
// newest, which wastes the least work.
func (l *requestList) findLargest() *node {
	largest := l.newest
	for count, candidate := 1, largest.older; candidate != nil && count < maxCandidateCount; count, candidate = count+1, candidate.older {
		if account, other := findSiblings(candidate, largest); account.heldUnits > other.heldUnits {
			largest = candidate
		}
	}
	return largest
}
