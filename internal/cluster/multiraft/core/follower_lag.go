package core

import "go.etcd.io/raft/v3/tracker"

// Under steady writes, a follower whose syncs take two heartbeats is never caught up. It still counts for a change of
// the membership if it keeps reaching a fixed commit index within 5 s. Elections and demotions do not use that.

const maxLagHeartbeats = 16

type followerLag struct {
	// targetIndex is 0, or the commit index at an earlier heartbeat.
	targetIndex uint64
	// missCount and previousMissCount are the heartbeats at which the follower lacked this target and the previous one.
	missCount, previousMissCount int
}

// measureFollowerLags is called at each heartbeat.
func (r *Replica) measureFollowerLags() {
	for _, f := range r.leadership.followers {
		switch {
		case !r.isResponsive(f):
			f.lag = followerLag{}
		case f.acknowledgedIndex >= f.lag.targetIndex:
			f.lag = followerLag{targetIndex: r.log.commit, previousMissCount: f.lag.missCount}
		default:
			f.lag.missCount++
		}
	}
}

// isKeepingUp reports whether f is caught up, or slow and no slower than for its previous target.
func (r *Replica) isKeepingUp(f *follower, progress tracker.Progress) bool {
	isSteady := f.lag.missCount < f.lag.previousMissCount && f.lag.previousMissCount <= maxLagHeartbeats
	return r.isCaughtUp(f, progress) || isSteady && r.isResponsive(f) && progress.State == tracker.StateReplicate
}
