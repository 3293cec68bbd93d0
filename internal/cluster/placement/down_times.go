package placement

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// maxReportedOutages keeps reports small while a zone is down. Each report has a random selection.
const maxReportedOutages = 8

// downTimes records when this process first saw each node that is down in the map. A new placement leader continues
// those grace periods, so frequent changes of the leader cannot postpone a repair. See journal/bugs/grace-period-restarts.md.
// A leader whose process has restarted learns them from the reports.
type downTimes struct {
	mutex      sync.Mutex
	mapVersion uint64
	since      map[model.NodeID]time.Time
	// recordSince has the same nodes. Unlike since, it cannot span a recovery that this process has missed.
	recordSince map[nodeRecordID]time.Time
}

type nodeRecordID struct {
	node    model.NodeID
	version uint64
}

func (d *downTimes) observeMap(current *plan.Map, now time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.since != nil && current.Version == d.mapVersion {
		return
	}
	since, recordSince := map[model.NodeID]time.Time{}, map[nodeRecordID]time.Time{}
	for index := range current.Nodes {
		if node := &current.Nodes[index]; node.Liveness == plan.Down {
			record := nodeRecordID{node.ID, node.Version}
			since[node.ID], recordSince[record] = cmp.Or(d.since[node.ID], now), cmp.Or(d.recordSince[record], now)
		}
	}
	d.mapVersion, d.since, d.recordSince = current.Version, since, recordSince
}

func (d *downTimes) copyTo(downSince map[model.NodeID]time.Time) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.Copy(downSince, d.since)
}

// listOutages returns the value of report.Outages.
func (d *downTimes) listOutages(now time.Time) (outages []outage) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for record, since := range d.recordSince {
		if len(outages) < maxReportedOutages {
			outages = append(outages, outage{Node: record.node, RecordVersion: record.version, Duration: now.Sub(since)})
		}
	}
	return outages
}

// adoptOutages moves the start of each grace period back to the earliest time that reports prove.
func (d *failureDetector) adoptOutages(current *plan.Map, reports map[model.NodeID]*report, now time.Time) {
	for _, received := range reports {
		for _, reported := range received.Outages {
			node, since := current.GetNode(reported.Node), now.Add(-reported.Duration)
			if node != nil && node.Version == reported.RecordVersion && since.Before(cmp.Or(d.downSince[node.ID], now)) {
				d.downSince[node.ID] = since
			}
		}
	}
}
