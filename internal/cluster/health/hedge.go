package health

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
)

// hedgeDelay is the age from which a read asks its source about stalls, and the stall from which
// the next source starts. A read that is slow for another reason, such as a long build or a burst of
// clones, would only double the load.
const hedgeDelay = 2 * tickInterval

// slowSourceDelay is the age from which a read with AvoidsSlowSource compares its source with the next one, and the
// least time by which the source must lose.
const slowSourceDelay = 20 * time.Millisecond

var hedgedReads = promauto.NewCounter(prometheus.CounterOpts{
	Name: "gitfleet_hedged_reads_total", Help: "Reads of immutable data that were also sent to another node because their source stalled or was slow.",
})

// ErrNoSource is the result of a HedgedRead without sources.
var ErrNoSource = status.Errorf(status.Unavailable, "no other node has the data")

// HedgedRead obtains immutable data from any of several nodes.
type HedgedRead[T any] struct {
	Network *transport.Network
	// Sources is in order of preference.
	Sources []model.NodeID
	// Read runs concurrently for several sources, and may outlive Run. Its context ends with Run.
	Read func(ctx context.Context, source model.NodeID) (T, error)
	// IsFinal, if not nil, selects the errors that every source would return.
	IsFinal func(error) bool
	// AvoidsSlowSource also starts the next source if that answers a probe much sooner. It suits a read that is cheap to repeat.
	AvoidsSlowSource bool
}

// Run returns the first success or final error, and otherwise the errors of all sources. It starts
// the next source when the newest one has failed or reports a stall.
func (h HedgedRead[T]) Run(ctx context.Context) (value T, err error) {
	if len(h.Sources) == 0 {
		return value, ErrNoSource
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	type result struct {
		value T
		err   error
	}
	results := make(chan result, len(h.Sources))
	var startRead func(sources []model.NodeID)
	startRead = func(sources []model.NodeID) {
		if len(sources) == 0 {
			return
		}
		startNext := sync.OnceFunc(func() { go startRead(sources[1:]) })
		reading, endRead := context.WithCancel(ctx)
		defer endRead()
		defer time.AfterFunc(hedgeDelay, func() {
			if len(sources) > 1 && waitForStall(reading, h.Network, sources[0]) {
				hedgedReads.Inc()
				startNext()
			}
		}).Stop()
		if h.AvoidsSlowSource && len(sources) > 1 {
			defer time.AfterFunc(slowSourceDelay, func() {
				if isSlowerThan(h.Network, sources[0], sources[1]) && reading.Err() == nil {
					hedgedReads.Inc()
					startNext()
				}
			}).Stop()
		}
		value, err := h.Read(ctx, sources[0])
		results <- result{value, err}
		if err != nil && !h.isFinal(err) && ctx.Err() == nil {
			startNext()
		}
	}
	go startRead(h.Sources)
	var failures []error
	for range h.Sources {
		select {
		case outcome := <-results:
			if outcome.err == nil || h.isFinal(outcome.err) {
				return outcome.value, outcome.err
			}
			failures = append(failures, outcome.err)
		case <-ctx.Done():
			return value, status.Errorf(status.Unavailable, "read from nodes %v: %v", h.Sources, context.Cause(ctx))
		}
	}
	return value, errors.Join(failures...)
}

func (h HedgedRead[T]) isFinal(err error) bool { return h.IsFinal != nil && h.IsFinal(err) }

// isSlowerThan reports whether node needs more than twice as long as other, plus slowSourceDelay, to answer from memory.
// It is false while node is not connected, because a burst of clones begins with many handshakes.
func isSlowerThan(network *transport.Network, node, other model.NodeID) bool {
	start := time.Now()
	probe, err := getStallsMethod.Start(network.Peer(node), &empty{})
	if err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), hedgeDelay)
	defer cancel()
	if _, err := getStallsMethod.Call(ctx, network.Peer(other), &empty{}); err != nil {
		return false
	}
	_, hasEnded := probe.Wait(time.Since(start) + slowSourceDelay)
	return !hasEnded
}

// waitForStall returns true once node reports a stall or a fault, or false when ctx ends.
func waitForStall(ctx context.Context, network *transport.Network, node model.NodeID) bool {
	for {
		answer, err := getStallsMethod.Call(ctx, network.Peer(node), &empty{})
		if err == nil && answer.Current >= hedgeDelay || err != nil && status.Convert(err).IsNodeFault {
			return true
		}
		if !wait.Sleep(ctx, tickInterval) {
			return false
		}
	}
}
