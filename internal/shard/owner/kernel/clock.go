package kernel

import (
	"gitfleet/internal/cluster/clock"
)

// ReadClock returns the cluster's time. It waits for peers only once in each term, and after a step of the wall clock.
func (l Leader) ReadClock() (clock.Range, error) {
	return l.clock.ReadTime(l.Context, l.Config.Clock, l.Term)
}

// GetEarliestTime returns a time that has certainly passed, in Unix milliseconds. It does not block.
func (l Leader) GetEarliestTime() int64 { return l.Config.Clock.GetEarliest() }
