package simulation

import (
	"bytes"
	"time"
)

type link struct{ from, to *node }

type network struct {
	meanLatency time.Duration
	// lossRate, duplicationRate and longDelayRate are probabilities per batch.
	lossRate, duplicationRate, longDelayRate float64
	// droppedUntil and heldUntil end the loss and the buffering of everything sent on a link.
	droppedUntil, heldUntil map[link]time.Duration
	// relaysFrom is when a link that is cut or held starts to use a relay. See findRelay.
	relaysFrom map[link]time.Duration
}

func (s *simulation) configureNetwork() {
	s.network = network{
		meanLatency:     drawElement(s, 200*time.Microsecond, 2*time.Millisecond, 15*time.Millisecond),
		lossRate:        drawElement(s, 0, 0, 0.01, 0.1),
		duplicationRate: drawElement(s, 0, 0.05),
		longDelayRate:   drawElement(s, 0, 0.02),
		droppedUntil:    map[link]time.Duration{},
		heldUntil:       map[link]time.Duration{},
		relaysFrom:      map[link]time.Duration{},
	}
}

func (s *simulation) sendBatch(l link, batch []byte) {
	relay := s.findRelay(l)
	if s.counters["batch"]++; relay == nil && s.now < s.network.droppedUntil[l] || s.drawFault(s.network.lossRate) {
		return
	}
	if s.drawFault(s.network.duplicationRate) {
		s.sendBatch(l, batch)
	}
	delay := s.network.meanLatency
	switch {
	case relay != nil:
		s.counters["relay"]++
		delay += max(delay, relay.pausedUntil-s.now)
	case s.now < s.network.heldUntil[l]:
		delay = s.network.heldUntil[l] - s.now
	case s.drawFault(s.network.longDelayRate):
		delay = s.drawDelay(time.Second)
	case s.drawFault(0.1):
		delay = s.drawDelay(delay)
	}
	batch = bytes.Clone(batch)
	// The batch goes to whichever process runs on arrival, even if its sender has been replaced.
	s.schedule(delay, func() {
		if p := l.to.process; p != nil && (relay == nil || relay.node.process == relay) {
			p.runQueueableTask(func() { p.receiveBatch(l.from.id, batch) })
		}
	})
}
