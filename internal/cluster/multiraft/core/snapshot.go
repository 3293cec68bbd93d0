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
	// minimumIndex is the index of a discarded state. The snapshot that replaces it must not be
	// older, because a read that was confirmed earlier may still be about to use the state.
	minimumIndex uint64
}

// renewSnapshotOffer repeats the offer of the checkpoint at index, or arranges for a newer one.
func (r *Replica) renewSnapshotOffer(to model.NodeID, index, minimumIndex uint64) {
	if index >= minimumIndex && r.log.getTerm(index) != 0 {
		r.offerSnapshot(to, index)
		return
	}
	r.checkpoint.requiredIndex = max(r.checkpoint.requiredIndex, minimumIndex)
	r.raft.ReportSnapshot(uint64(to), raft.SnapshotFailure) // The next probe makes a new offer.
	r.markStepped()
}

func (r *Replica) offerSnapshot(to model.NodeID, index uint64) {
	r.node.addMessage(to, messageSnapshotOffer, r.shard, r.leadership.term, index, r.log.getTerm(index))
}

func (r *Replica) handleSnapshotOffer(offer snapshotOffer) {
	if offer.term < r.log.term {
		return
	}
	r.wake()
	r.snapshot.offer = offer
	if offer.checkpoint.index <= r.log.commit || r.log.hasEntry(offer.checkpoint) {
		// Raft acknowledges the entry in response to an append that follows it.
		probe := newRaftMessage(raftpb.MsgApp, offer.from, r.node.config.Self, offer.term)
		*probe.Index, *probe.LogTerm = offer.checkpoint.index, offer.checkpoint.term
		if !r.discardDroppedHistory(probe) {
			r.stepRaft(probe)
		}
	} else if !r.snapshot.isRunning && r.node.now >= r.snapshot.retryTick && offer.checkpoint.index >= r.snapshot.minimumIndex {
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
	if err != nil || position.Index <= r.log.commit || position.Index < r.snapshot.minimumIndex {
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
