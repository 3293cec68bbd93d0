package replica

import (
	"golang.org/x/sync/semaphore"

	"gitfleet/internal/model"
)

// Each slot is one connection. Together they fit in the transport's pool of idle connections to a peer.
const (
	maxSnapshotsFromSource        = 8
	maxDatabaseRequestsFromSource = 8
)

// sourceSlots bounds what all replicas of this node fetch from one other node, so a slow node delays no other.
type sourceSlots struct{ snapshots, databases *semaphore.Weighted }

func (s *Store) getSourceSlots(source model.NodeID) sourceSlots {
	slots, _ := s.sourceSlots.LoadOrStore(source, sourceSlots{
		snapshots: semaphore.NewWeighted(maxSnapshotsFromSource), databases: semaphore.NewWeighted(maxDatabaseRequestsFromSource),
	})
	return slots.(sourceSlots)
}
