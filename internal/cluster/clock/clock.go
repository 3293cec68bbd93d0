// Package clock gives a node the cluster's time, from which every stored deadline is computed.
//
// The time is a Range that contains the true time even if one node's wall clock is wrong, by any amount.
// A deadline counts from Range.Latest and has passed once Range.Earliest reaches it, so it never ends early.
//
// A node compares its wall clock with those of a few peers in the background, and advances the result with its
// monotonic clock, so reading the time needs no round trip. See journal/design/cluster-time.md.
package clock

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

const (
	sampleInterval = 16 * wait.IdlePeriod
	// retryInterval replaces sampleInterval while the time is unknown or imprecise.
	retryInterval = 2 * wait.IdlePeriod
	// maxPreciseWidth is the greatest width of a precise Range. It exceeds the error that slow answers cause.
	maxPreciseWidth = 2 * sampleTimeout
)

// ErrImprecise refuses a request that needs to know which of two disagreeing clocks is right.
var ErrImprecise = status.Errorf(status.Unavailable, "the clocks of two nodes disagree, and no third node answers; correct the wrong clock or start another node")

var errNoPeer = status.Errorf(status.Unavailable, "this node cannot compare its clock with that of another node; use another node")

// processStart is the origin of the monotonic clock.
var processStart = time.Now()

// IsPrecise reports whether the clocks behind r agree, or a majority has outvoted the wrong one.
func (r Range) IsPrecise() bool { return r.Latest-r.Earliest <= maxPreciseWidth.Milliseconds() }

// Clock is safe for concurrent use. A nil Clock belongs to a node without peers, and follows the wall clock.
type Clock struct {
	network   *transport.Network
	listPeers func() (peers []model.NodeID, isMember bool)
	// isSoleVoter is set by Run.
	isSoleVoter atomic.Pointer[func() bool]
	// simulatedStep is set by SimulateStep.
	simulatedStep atomic.Int64
	// estimate is nil until the first successful sample.
	estimate atomic.Pointer[estimate]

	// sampleMutex is held during a sample, and guards the fields below.
	sampleMutex     sync.Mutex
	lastSampleStart time.Time
	lastSampleError error
}

// estimate is the result of a sample.
type estimate struct {
	// offset is the true time minus the wall clock, for as long as localTime.wallOrigin equals wallOrigin.
	offset     Range
	wallOrigin int64
}

// localTime is one reading of both local clocks, in Unix milliseconds.
type localTime struct {
	wall int64
	// wallOrigin is wall minus the monotonic clock. Only a step of the wall clock or a suspension changes it.
	wallOrigin int64
}

// New returns a Clock that answers the peers in network. listPeers returns the other members, best first.
// Its isMember is false until the node has joined a cluster.
func New(network *transport.Network, listPeers func() (peers []model.NodeID, isMember bool)) *Clock {
	c := &Clock{network: network, listPeers: listPeers}
	readWallClockMethod.HandleDespiteFault(network.Mux(), func(*empty) *unixMilliseconds { return new(unixMilliseconds(c.readLocalTime().wall)) })
	readEstimateMethod.HandleDespiteFault(network.Mux(), func(*empty) *Range {
		now, _ := c.GetEstimate()
		return &now
	})
	return c
}

// SimulateStep lets a test shift the wall clock that c reads by offset.
func (c *Clock) SimulateStep(offset time.Duration) { c.simulatedStep.Add(offset.Milliseconds()) }

func (c *Clock) readLocalTime() localTime {
	now := time.Now()
	wall := now.UnixMilli() + c.simulatedStep.Load()
	return localTime{wall: wall, wallOrigin: wall - now.Sub(processStart).Milliseconds()}
}

// Run samples the clocks until ctx ends. While isSoleVoter reports true, as after a forced recovery
// from this node alone, the node trusts its own clock if no peer answers.
func (c *Clock) Run(ctx context.Context, isSoleVoter func() bool) {
	if c == nil {
		return
	}
	c.isSoleVoter.Store(&isSoleVoter)
	for {
		interval := sampleInterval
		if now, err := c.SampleTime(ctx); err != nil || !now.IsPrecise() {
			interval = retryInterval
		}
		if !wait.Sleep(ctx, wait.GetAlignedDelay(interval)) {
			return
		}
	}
}

// GetEstimate does not block. now is zero before the first sample. isCurrent is false then, and after a step of the
// wall clock, which may follow a suspension of the machine. Without isCurrent, only now.Earliest is a bound.
func (c *Clock) GetEstimate() (now Range, isCurrent bool) {
	if c == nil {
		return Range{}.Add(time.Now().UnixMilli()), true
	}
	last := c.estimate.Load()
	if last == nil {
		return Range{}, false
	}
	local := c.readLocalTime()
	if step := local.wallOrigin - last.wallOrigin; max(step, -step) > toleranceMilliseconds {
		return last.offset.Add(local.wall - step), false
	}
	return last.offset.Add(local.wall), true
}

// GetEarliest returns a time that has certainly passed, in Unix milliseconds. It does not block.
func (c *Clock) GetEarliest() int64 {
	now, _ := c.GetEstimate()
	return now.Earliest
}

// ReadTime returns the current time. It waits for SampleTime only if the estimate is not current.
func (c *Clock) ReadTime(ctx context.Context) (Range, error) {
	if now, isCurrent := c.GetEstimate(); isCurrent {
		return now, nil
	}
	return c.SampleTime(ctx)
}

// SampleTime returns the time from a sample that began after the call. A machine can be suspended without
// any trace in its own clocks, and only such a sample reveals that. Concurrent calls share one sample.
func (c *Clock) SampleTime(ctx context.Context) (Range, error) {
	if c != nil {
		callTime := time.Now()
		c.sampleMutex.Lock()
		defer c.sampleMutex.Unlock()
		if c.lastSampleStart.Before(callTime) {
			c.lastSampleStart = time.Now()
			c.lastSampleError = c.updateEstimate(context.WithoutCancel(ctx))
		}
		if c.lastSampleError != nil {
			return Range{}, c.lastSampleError
		}
	}
	now, _ := c.GetEstimate()
	return now, nil
}
