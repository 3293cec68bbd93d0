package simulation

import "time"

// relayDelay is how long the transport takes to notice a broken link and to connect through a relay.
const relayDelay = 1400 * time.Millisecond

func (s *simulation) isInterrupted(l link) bool {
	return s.now < max(s.network.droppedUntil[l], s.network.heldUntil[l])
}

// enableRelay lets the traffic of l, which has just been interrupted, go through a third node.
func (s *simulation) enableRelay(l link) {
	if s.Bug != NeverRelay {
		s.network.relaysFrom[l] = s.now + relayDelay
	}
}

// findRelay returns the process that forwards the traffic of l, or nil. Relayed batches overtake
// those that the direct link holds back, and are delayed or lost with the relay.
func (s *simulation) findRelay(l link) *process {
	if start, isEnabled := s.network.relaysFrom[l]; !isEnabled || s.now < start || !s.isInterrupted(l) {
		return nil
	}
	for _, n := range s.nodes {
		if n != l.from && n != l.to && n.process != nil && !s.isInterrupted(link{l.from, n}) && !s.isInterrupted(link{n, l.to}) {
			return n.process
		}
	}
	return nil
}

// checkBrokenLink cuts one link of a healthy cluster for good and restarts one of its ends. Every
// shard must return to three voters.
func (s *simulation) checkBrokenLink() {
	s.waitUntilFaultsExpire()
	indexes := s.random.Perm(len(s.nodes))
	first, second := s.nodes[indexes[0]], s.nodes[indexes[1]]
	s.recordEvent("break_link", first, second)
	for _, l := range []link{{first, second}, {second, first}} {
		s.network.droppedUntil[l] = s.now + 10*convergenceTimeout
		s.enableRelay(l)
	}
	s.runWithPushes(s.drawDelay(3 * time.Second))
	s.crashNode(first)
	s.runUntil("P10", "healthy shards beside a broken link", s.areShardsHealthy)
}
