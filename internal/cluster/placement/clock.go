package placement

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

// OpenClock returns the node's clock, which the deadlines in the map then follow. It precedes Start.
func (d *Directory) OpenClock(network *transport.Network) *clock.Clock {
	d.clock = clock.New(network, d.listClockPeers)
	return d.clock
}

// readPreciseTime returns the latest bound of the cluster's time, or the zero time if it is not known precisely.
func (s *Service) readPreciseTime(term uint64) time.Time {
	now, err := s.leader.termClock.ReadTime(context.Background(), s.Directory.clock, term)
	if err != nil || !now.IsPrecise() {
		return time.Time{}
	}
	return time.UnixMilli(now.Latest)
}

// listClockPeers returns the other members. Those of ListPeers come first, because they are already connected.
// Each part is shuffled, so that a repeated sample finds the members that answer.
func (d *Directory) listClockPeers() (peers []model.NodeID, isMember bool) {
	view, peers := d.view.Load(), d.ListPeers()
	var others []model.NodeID
	for index := range view.Nodes {
		if node := &view.Nodes[index]; node.ID != d.self && !node.Removed && !slices.Contains(peers, node.ID) {
			others = append(others, node.ID)
		}
	}
	for _, nodes := range [][]model.NodeID{peers, others} {
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	}
	return append(peers, others...), view.Version > 0
}

// ChooseStartTime returns the plan.Identity.StartedAt of this process. It follows that of the
// previous process in the cached map even if the wall clock has stepped back since.
func (d *Directory) ChooseStartTime() int64 {
	now := time.Now()
	if previous := d.view.Load().GetNode(d.self); previous != nil && previous.StartedAt >= now.UnixNano() {
		return previous.StartedAt + now.UnixMilli() // The sum also grows from one start to the next.
	}
	return now.UnixNano()
}
