package clock

import (
	"context"
	"sync/atomic"
)

// TermClock reads the time for the leader of a Raft group. A machine that was suspended has lost its term, so
// one sample in each term keeps a leader from using an estimate from before a suspension.
type TermClock struct{ sampledTerm atomic.Uint64 }

// ReadTime is Clock.SampleTime until that has succeeded in term, and then Clock.ReadTime.
func (t *TermClock) ReadTime(ctx context.Context, clock *Clock, term uint64) (Range, error) {
	if t.sampledTerm.Load() == term {
		return clock.ReadTime(ctx)
	}
	now, err := clock.SampleTime(ctx)
	if err == nil {
		t.sampledTerm.Store(term)
	}
	return now, err
}
