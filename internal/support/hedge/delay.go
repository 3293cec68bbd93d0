// Package hedge decides when a request that either of two peers can answer is also sent to the second.
// See journal/design/second-follower.md.
package hedge

import (
	"sync/atomic"
	"time"
)

const (
	// MinDelay and MaxDelay bound a Delay.
	MinDelay = 200 * time.Microsecond
	MaxDelay = 50 * time.Millisecond
	// A late response raises the delay by 1/increaseDivisor, and a timely one lowers it by 1/decreaseDivisor.
	// They balance when one response in ten is late.
	increaseDivisor = 32
	decreaseDivisor = 9 * increaseDivisor
)

// Delay follows the 90th percentile of the wait for the first peer. So about one request in ten is sent twice,
// at any load and round-trip time. The zero value is MinDelay. It is safe for concurrent use.
type Delay struct {
	// excess is the delay minus MinDelay.
	excess atomic.Int64
}

// Get returns how long to wait for the first peer alone.
func (d *Delay) Get() time.Duration { return MinDelay + time.Duration(d.excess.Load()) }

// RecordResponse records whether the first peer has missed the delay. One of two concurrent calls may have no effect.
func (d *Delay) RecordResponse(isLate bool) {
	delay := d.Get()
	switch {
	case isLate:
		d.excess.Store(int64(min(delay+delay/increaseDivisor, MaxDelay) - MinDelay))
	case delay > MinDelay:
		d.excess.Store(int64(max(delay-delay/decreaseDivisor, MinDelay) - MinDelay))
	}
}
