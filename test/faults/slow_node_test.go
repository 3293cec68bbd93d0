package faults

import "time"

// slowDownNode lets a node run for a quarter of the time. Above about -rate 500 it gives up its leaderships.
// Another node is killed while it does so, and after the end they return during the next fault.
func (h *harness) slowDownNode() {
	const runDuration, pauseDuration = 20 * time.Millisecond, 60 * time.Millisecond
	slow := h.pickNode(h.damaged)
	throttleFor := func(duration time.Duration) {
		for range duration / (runDuration + pauseDuration) {
			slow.Pause()
			time.Sleep(pauseDuration)
			slow.Resume()
			time.Sleep(runDuration)
		}
	}
	throttleFor(3*time.Second + time.Duration(h.random.Int64N(int64(3*time.Second))))
	h.logf("  %s has the leader share %.2f", slow.ID, slow.ReadMetric("gitfleet_node_leader_share"))
	victim := h.pickNode(slow, h.damaged)
	victim.Kill()
	throttleFor(3 * time.Second)
	h.startNodes(victim)
	throttleFor(3 * time.Second)
}
