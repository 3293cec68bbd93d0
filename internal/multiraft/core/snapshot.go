package core

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"gitfleet/internal/model"
)

// snapshotOffer tells a follower that the leader's log continues after checkpoint. The leader
// repeats it with every heartbeat until the follower acknowledges that entry.
//
// The follower pulls the leader's latest checkpoint, installs it and restarts Raft on top of it,
// exactly as after a crash. Raft never steps a MsgSnap, so the checkpoint need not list the
// follower as a member.
type snapshotOffer struct {
	from       model.NodeID
	term       uint64
	checkpoint entryID
}

type snapshotState struct {
	// isRunning covers the fetch and the installation.
	isRunning, isInstalling bool
	offer                   snapshotOffer
	position                Position
	retryTick               uint64
}

func (r *Replica) offerSnapshot(to model.NodeID, index uint64) {
	if term := r.log.getTerm(index); term != 0 {
		r.node.addMessage(to, messageSnapshotOffer, r.shard, r.leadership.term, index, term)
		return
	}
	// The log was truncated past the offer. The next probe makes a new one.
	r.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure)
	r.markStepped()
}

func (r *Replica) handleSnapshotOffer(offer snapshotOffer) {
	if offer.term < r.log.term {
		return
	}
	r.snapshot.offer = offer
	if offer.checkpoint.index <= r.log.commit || r.log.hasEntry(offer.checkpoint) {
		// Raft acknowledges the entry in response to an append that follows it.
		probe := newRaftMessage(raftpb.MsgApp, offer.from, r.node.config.Self, offer.term)
		*probe.Index, *probe.LogTerm = offer.checkpoint.index, offer.checkpoint.term
		r.stepRaft(probe)
	} else if !r.snapshot.isRunning && r.node.now >= r.snapshot.retryTick {
		r.snapshot.isRunning = true
		r.application.StartFetch(offer.from)
	}
}

// ReportFetch completes Application.StartFetch with the position of the copy.
func (r *Replica) ReportFetch(position Position, err error) {
	if r.processReady(); r.isClosed {
		return
	}
	if err != nil {
		r.node.config.Logger.Warn("snapshot transfer failed", "shard", r.shard, "error", err)
	}
	if err != nil || position.Index <= r.log.commit {
		r.snapshot.isRunning, r.snapshot.retryTick = false, r.node.now+retryTicks
		return
	}
	r.stopRaft()
	r.snapshot.isInstalling, r.snapshot.position = true, position
	r.application.StartInstall()
}

// ReportInstall completes Application.StartInstall. After an error the state is unusable.
func (r *Replica) ReportInstall(err error) {
	if r.isClosed {
		return
	}
	r.snapshot.isRunning, r.snapshot.isInstalling = false, false
	if err != nil {
		r.snapshot.retryTick = r.node.now + retryTicks
		r.node.config.Logger.Warn("snapshot installation failed", "shard", r.shard, "error", err)
		r.DiscardState(fmt.Errorf("install snapshot at index %d: %w", r.snapshot.position.Index, err))
	} else {
		r.loadState(r.snapshot.position)
		r.completeCheckpointWaiters()
	}
	if r.restartRaft(); r.raft != nil {
		r.handleSnapshotOffer(r.snapshot.offer)
	}
}
