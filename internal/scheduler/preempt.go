package scheduler

import "time"

// preemptFor makes room for a waiting short request at the expense of those that have exceeded
// the quantum. It takes the newest first, which wastes the least work.
func (q *Queue) preemptFor(short *node) {
	q.demoteExpired()
	for q.demoted.Len() > 0 && q.unitsByState[runningLong]+q.unitsByState[demoted] > q.config.LongCapacity &&
		q.tree.root.heldUnits-q.unitsByState[preempted]+short.request.Size > q.config.Capacity {
		request := q.demoted.Back().Value.(*node)
		q.setState(request, preempted)
		q.metrics.preemptions.Inc()
		request.request.Preempt()
	}
}

// demoteExpired also schedules a dispatch for the end of the next quantum.
func (q *Queue) demoteExpired() {
	for now := q.getTime(); q.timed.Len() > 0; {
		request := q.timed.Front().Value.(*node)
		if remaining := request.grantedAt + q.config.Quantum - now; remaining > 0 {
			q.scheduleDispatch(remaining)
			return
		}
		q.setState(request, demoted)
		request.element = q.demoted.PushBack(request)
	}
}

func (q *Queue) scheduleDispatch(delay time.Duration) {
	if q.quantumTimer != nil {
		q.quantumTimer.Reset(delay)
		return
	}
	q.quantumTimer = time.AfterFunc(delay, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.dispatch()
	})
}
