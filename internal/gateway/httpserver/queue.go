package httpserver

import "time"

// queuePollInterval is how often a waiting connection looks for an idle one to replace.
const queuePollInterval = 50 * time.Millisecond

// waitForRoom follows an accept, and implements Config.QueueTimeout. Further connections stay in the listener's backlog meanwhile.
func (s *Server) waitForRoom() {
	if s.config.QueueTimeout == 0 {
		return
	}
	for !s.limiter.MakeRoom(s.config.EvictionGrace) {
		if s.fullSince.IsZero() {
			s.fullSince = time.Now()
		} else if time.Since(s.fullSince) >= s.config.QueueTimeout {
			return
		}
		select {
		case <-s.removals:
		case <-time.After(queuePollInterval):
		case <-s.accepting.Done():
			return
		}
	}
	s.fullSince = time.Time{}
}
