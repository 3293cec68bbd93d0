package health

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

const (
	// A round of the probe involves minProbePeerCount to maxProbePeerCount connected peers.
	minProbePeerCount = 2
	maxProbePeerCount = 4
	probeDialTimeout  = 2 * time.Second
	// probeInterval is the pause after a round that found no fault, and the longest one during a fault.
	probeInterval = 2 * time.Second
)

// ConnectionProbe measures the time for which this node cannot dial any peer, or no peer can dial
// it, while those peers can dial each other. Calls and Raft messages hide that, because they use a
// connection of either direction, but streams fail. A firewall rule or a wrong --advertise causes it.
//
// The probe runs once at the start, and then only after a dial between this node and a connected
// one has failed or was slow.
type ConnectionProbe struct {
	network *transport.Network
	// requests is notified by a peer that had a problem dialing this node, and readinessChecks by HasPassed.
	requests, readinessChecks wait.Signal
	// rounds measures the current series of rounds.
	rounds Probe
	// faultCounts is nil unless the last round found the fault. It holds the counts at the start of that round.
	faultCounts atomic.Pointer[transport.HandshakeCounts]
	// hasPassed is set once the start of this node is known not to have the fault.
	hasPassed atomic.Bool
}

// StartConnectionProbe returns a probe that runs, and serves those of other nodes, until ctx ends.
func StartConnectionProbe(ctx context.Context, network *transport.Network) *ConnectionProbe {
	p := &ConnectionProbe{network: network, requests: wait.NewSignal(), readinessChecks: wait.NewSignal()}
	requestProbeMethod.HandleInline(network.Mux(), func(*empty) *empty {
		p.requests.Notify()
		return nil
	})
	dialMethod.Handle(network.Mux(), func(ctx context.Context, request *dialRequest) (*empty, error) {
		return nil, network.ProbeDial(ctx, request.Node)
	})
	go p.runLoop(ctx)
	return p
}

// GetStall returns the duration of the present fault, or 0. A handshake in each direction refutes the
// last round, whose dials may have waited behind those of a repair.
func (p *ConnectionProbe) GetStall() time.Duration {
	counts := p.faultCounts.Load()
	if counts == nil {
		return 0
	}
	if hasDialed, hasAccepted := p.compareHandshakeCounts(*counts); hasDialed && hasAccepted {
		return 0
	}
	return p.rounds.GetStall()
}

// HasPassed reports whether the probe at the start has ended without a fault. A node asks once it is otherwise ready,
// and passes if it then has too few peers for a probe. The result never returns to false.
func (p *ConnectionProbe) HasPassed() bool {
	if p.hasPassed.Load() {
		return true
	}
	if hasDialed, hasAccepted := p.compareHandshakeCounts(transport.HandshakeCounts{}); hasDialed && hasAccepted || !p.hasEnoughPeers() {
		p.hasPassed.Store(true)
		return true
	}
	p.readinessChecks.Notify()
	return false
}

func (p *ConnectionProbe) hasEnoughPeers() bool {
	return len(p.network.ChooseConnectedPeers(minProbePeerCount)) == minProbePeerCount
}

func (p *ConnectionProbe) runLoop(ctx context.Context) {
	for startup := (wait.Backoff{Initial: tickInterval, Max: probeInterval}); !p.hasEnoughPeers(); {
		select {
		case <-time.After(startup.NextDelay()):
		case <-p.readinessChecks:
		case <-ctx.Done():
			return
		}
	}
	pause := wait.Backoff{Initial: probeInterval, Max: probeInterval}
	var counts transport.HandshakeCounts
	// A node that is only slow because of many handshakes completes some in a tick, and adds none.
	for wait.Sleep(ctx, tickInterval) {
		if hasDialed, hasAccepted := p.compareHandshakeCounts(counts); !hasDialed || !hasAccepted {
			p.rounds.runOperation(ctx, func() { p.repeatRounds(ctx) })
			p.hasPassed.Store(true)
			pause.Wait(ctx)
		}
		p.waitForDialFailure(ctx)
		counts = p.network.GetHandshakeCounts()
	}
}

func (p *ConnectionProbe) compareHandshakeCounts(earlier transport.HandshakeCounts) (hasDialed, hasAccepted bool) {
	counts := p.network.GetHandshakeCounts()
	return counts.Dialed > earlier.Dialed, counts.Accepted > earlier.Accepted
}

// waitForDialFailure also tells the other end of this node's dial, because either may be the cause.
func (p *ConnectionProbe) waitForDialFailure(ctx context.Context) {
	select {
	case peer := <-p.network.GetDialFailures():
		pending, _ := requestProbeMethod.Start(p.network.Peer(peer), &empty{}) // The next problem repeats it.
		pending.Wait(tickInterval)
	case <-p.requests:
	case <-ctx.Done():
	}
}

// repeatRounds returns after the first round that does not find the fault.
func (p *ConnectionProbe) repeatRounds(ctx context.Context) {
	defer p.faultCounts.Store(nil)
	backoff := wait.Backoff{Initial: tickInterval, Max: probeInterval}
	for ctx.Err() == nil {
		counts := p.network.GetHandshakeCounts()
		if !p.findFault(ctx) {
			return
		}
		p.faultCounts.Store(&counts)
		backoff.Wait(ctx)
	}
}

// findFault runs one round: this node dials some peers, and each of them dials this node and the
// next peer. It reports whether one direction fails for this node while most peers reach each other.
func (p *ConnectionProbe) findFault(ctx context.Context) bool {
	peers := p.network.ChooseConnectedPeers(maxProbePeerCount)
	if len(peers) < minProbePeerCount {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, p.network.ExtendTimeout(probeDialTimeout))
	defer cancel()
	counts := p.network.GetHandshakeCounts()
	var dials sync.WaitGroup
	var inboundCount, betweenPeersCount atomic.Int32
	requestDial := func(from, to model.NodeID, successCount *atomic.Int32) {
		_, err := dialMethod.Call(ctx, p.network.Peer(from), &dialRequest{Node: to})
		if err == nil {
			successCount.Add(1)
		}
	}
	for index, peer := range peers {
		dials.Go(func() { _ = p.network.ProbeDial(ctx, peer) }) // The handshake counts show a success.
		dials.Go(func() { requestDial(peer, p.network.Self(), &inboundCount) })
		dials.Go(func() { requestDial(peer, peers[(index+1)%len(peers)], &betweenPeersCount) })
	}
	dials.Wait()
	hasDialed, hasAccepted := p.compareHandshakeCounts(counts)
	isReachable := hasAccepted || inboundCount.Load() > 0
	isOverloaded := p.network.GetHandshakeCounts().Delayed > counts.Delayed // That explains the timeouts.
	return (!hasDialed || !isReachable) && !isOverloaded && int(betweenPeersCount.Load()) > len(peers)/2
}
