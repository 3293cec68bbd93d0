package owner

import "gitfleet/internal/cluster/clock"

// readClock returns the cluster's time. It waits for peers only once in each term, and after a step of the wall clock.
func (l leader) readClock() (clock.Range, error) {
	return l.shard.clock.ReadTime(l.ctx, l.service.config.Clock, l.term)
}

// getEarliestTime returns a time that has certainly passed, in Unix milliseconds. It does not block.
func (l leader) getEarliestTime() int64 { return l.service.config.Clock.GetEarliest() }
