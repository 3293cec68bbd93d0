package placement

import (
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/model"
)

// missedReportLimit is the number of idle intervals after which a report expires.
const missedReportLimit = 4

// If more than sectionNodeCount nodes are silent and no peer has a verdict on them, overload is the likely cause. Marking
// them down would prolong it, because their sections would dial new delegates. They get massSilenceTimeoutFactor report timeouts.
const massSilenceTimeoutFactor = 6

func getReportTimeout(m *plan.Map) time.Duration {
	return missedReportLimit * getIdleInterval(len(m.Nodes))
}

// livenessVotes holds, for each node, the number of replica peers that hear it minus those that do not.
type livenessVotes map[model.NodeID]int

func (v livenessVotes) addVotes(reachable, unreachable []model.NodeID) {
	for _, peer := range reachable {
		v[peer]++
	}
	for _, peer := range unreachable {
		v[peer]--
	}
}

// failureDetector derives node records from reports during one leader term. Its times are
// monotonic and local. A new leader takes downSince from its downTimes.
type failureDetector struct {
	term        uint64
	startedAt   time.Time
	gracePeriod time.Duration
	downSince   map[model.NodeID]time.Time
	// zoneGracePeriod replaces gracePeriod for the nodes of a lost zone, if it is longer.
	zoneGracePeriod time.Duration
	// clusterTimeAtStart is the cluster's time at startedAt, or zero until a precise reading.
	clusterTimeAtStart time.Time
	// massSilenceStart is zero unless more than sectionNodeCount live nodes have neither a report nor a verdict.
	massSilenceStart time.Time
}

func newFailureDetector(term uint64, now time.Time, gracePeriod time.Duration) *failureDetector {
	return &failureDetector{term: term, startedAt: now, gracePeriod: gracePeriod, downSince: map[model.NodeID]time.Time{}}
}

// listChangedNodes returns the records that differ from current, given the unexpired reports.
// The majority of a node's replica peers decides its liveness. Without a majority, it is live
// if it reports itself, and down once it has had reportTimeout to do so. A node that reports
// a fault is down in any case, because no peer has a verdict on it once its replicas have left.
func (d *failureDetector) listChangedNodes(current *plan.Map, reports map[model.NodeID]*report, now time.Time, reportTimeout time.Duration) []plan.Node {
	var changed []plan.Node
	votes := livenessVotes{}
	for id, received := range reports {
		if current.GetNode(id) == nil {
			changed = append(changed, plan.NewNode(received.CallerInfo.Identity))
		}
		votes.addVotes(received.Reachable, received.Unreachable)
	}
	isSilenceExcused := d.updateMassSilence(current, reports, votes, now) && now.Sub(d.massSilenceStart) < massSilenceTimeoutFactor*reportTimeout
	for _, previous := range current.Nodes {
		node := previous
		received, hasReported := reports[node.ID]
		if hasReported && received.CallerInfo.Identity != node.Identity {
			node.Identity = received.CallerInfo.Identity
			if node.Removed {
				// A process started after the removal joins as a new member.
				node = plan.NewNode(node.Identity)
			}
		}
		if hasReported {
			node.Space, node.Evicted = received.Space, shouldEvict(current, changed, &previous, reports)
			node.Damaged = received.IsDamaged
		}
		vote := votes[node.ID]
		if hasReported && received.IsFaulty {
			vote = -1
		}
		switch {
		case vote > 0 || vote == 0 && hasReported:
			node.Liveness = plan.Live
			delete(d.downSince, node.ID)
		case vote == 0 && node.Liveness == plan.Live && isSilenceExcused:
		case node.Liveness != plan.Dead && (vote < 0 || now.Sub(d.startedAt) >= reportTimeout):
			node.Liveness = d.recordFailure(node.ID, now)
		}
		if d.updateDeferral(current, &node, previous.Liveness, now); node != previous {
			changed = append(changed, node)
		}
	}
	return changed
}

// updateMassSilence reports whether massSilenceStart is set.
func (d *failureDetector) updateMassSilence(current *plan.Map, reports map[model.NodeID]*report, votes livenessVotes, now time.Time) bool {
	silentCount := 0
	for index := range current.Nodes {
		if node := &current.Nodes[index]; node.Liveness == plan.Live && reports[node.ID] == nil && votes[node.ID] == 0 {
			silentCount++
		}
	}
	if silentCount <= sectionNodeCount {
		d.massSilenceStart = time.Time{}
	} else if d.massSilenceStart.IsZero() {
		d.massSilenceStart = now
	}
	return silentCount > sectionNodeCount
}

func (d *failureDetector) recordFailure(node model.NodeID, now time.Time) plan.Liveness {
	if _, found := d.downSince[node]; !found {
		d.downSince[node] = now
	}
	if now.Sub(d.downSince[node]) >= d.gracePeriod {
		return plan.Dead
	}
	return plan.Down
}
