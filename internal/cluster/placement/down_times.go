package placement

import (
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// downTimes records when this process first saw each node that is down in the map. A new placement leader continues
// those grace periods, so frequent changes of the leader cannot postpone a repair. See journal/bugs/grace-period-restarts.md.
type downTimes struct {
	mapVersion uint64
	since      map[model.NodeID]time.Time
}

func (d *downTimes) observeMap(current *plan.Map, now time.Time) {
	if d.since != nil && current.Version == d.mapVersion {
		return
	}
	since := map[model.NodeID]time.Time{}
	for index := range current.Nodes {
		if node := &current.Nodes[index]; node.Liveness == plan.Down {
			since[node.ID] = now
			if earlier, found := d.since[node.ID]; found {
				since[node.ID] = earlier
			}
		}
	}
	d.mapVersion, d.since = current.Version, since
}
