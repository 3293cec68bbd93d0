// Package core runs the Raft groups of one node without goroutines, clock, disk or network.
//
// A driver feeds a Node with messages, ticks, requests and completions, one call at a time, and
// then calls Flush. The Node acts only through Log, Environment and Application, whose methods
// must neither block nor call back into it. Equal inputs produce equal outputs, so the real
// driver (package multiraft) and the simulation run the same code.
//
// etcd's library decides elections and replication. This package adds the timers, node-pair
// heartbeats, leadership confirmation, the stale-disk rule, checkpoints and snapshots. Ticks
// affect only progress; no safety property depends on them.
package core

import (
	"log/slog"
	"time"

	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
)

// TickInterval is the time that one call of Node.Tick stands for.
const TickInterval = 100 * time.Millisecond

// Durations in ticks.
const (
	// HeartbeatTicks is the interval between the heartbeats of a node pair.
	HeartbeatTicks = 3
	// peerTimeoutTicks of silence make a peer count as down.
	peerTimeoutTicks = 11
	// quorumTimeoutTicks without support from a quorum make a leader step down.
	quorumTimeoutTicks   = 13
	transferTimeoutTicks = 10
	// stallTimeoutTicks without a completed sync make a node give up its leaderships.
	stallTimeoutTicks = 15
	// lossTimeoutTicks of silence or bad health make a leader demote a voter.
	lossTimeoutTicks = 20
	// networkFaultTicks of failed dials, which cover two attempts, make a node give up its leaderships.
	networkFaultTicks = 42
	// idleTicks without a new entry make a node checkpoint every group.
	idleTicks = 200
	// checkpointTicks is the period of a group's checkpoints if the log grows too slowly to require them.
	checkpointTicks = 3000
	// retentionTicks is how long a leader keeps entries for a silent follower.
	retentionTicks = 900
	// retryTicks follow a failed checkpoint or snapshot transfer.
	retryTicks = 10
)

// Memory bounds. All but maxUnsyncedBytes apply to each group.
const (
	maxUnsyncedBytes    = 64 << 20
	maxUncommittedBytes = 32 << 20
	maxCacheBytes       = 2 << 20
	maxApplyingBytes    = 1 << 20
	maxInflightMessages = 512
	// inflightWindowFactor times Config.MaxMessageBytes may be in flight to one follower.
	inflightWindowFactor = 4
	maxPendingReads      = 1 << 16
)

// Config describes a Node.
type Config struct {
	Self model.NodeID
	// Seed determines the boot id and the election delays. It must differ on every start.
	Seed        uint64
	Environment Environment
	Logger      *slog.Logger
	// Log holds the records in Replay, all durable, and continues at EndOffset.
	Log       Log
	Replay    *Replay
	EndOffset uint64
	// CheckpointBytes is the size around which checkpoints keep the shared log.
	CheckpointBytes uint64
	// MaxMessageBytes limits the entries of one message, unless there is only one.
	MaxMessageBytes uint64
	// BusyEntryCount entries in one tick make the node defer appends during the next; 0 means never.
	BusyEntryCount int
	// MinResignationTicks extends quorumTimeoutTicks and stallTimeoutTicks.
	MinResignationTicks uint64
	// LaneCount, unless it is 0, divides the replicas for RunLanes; see lane.go.
	LaneCount int
	// RunLanes calls runLane once for each index below laneCount, in any order or concurrently. Those lanes
	// have taskCount tasks together. They call Log, and their replicas' Application, Proposal and Read.
	RunLanes func(laneCount, taskCount int, runLane func(index int))
}

// Log is the log that all groups of a node share; see wal.Log. The driver syncs it in the
// background, at least up to Node.GetRequiredOffset, and reports progress with Node.ReportSynced.
type Log interface {
	Append(header, data []byte) wal.Location
	Read(location wal.Location) ([]byte, error)
	Truncate(offset uint64) (start uint64)
	Shrink()
}

// Environment connects a Node to the cluster.
type Environment interface {
	// Send may lose, duplicate, delay or reorder batch, and must not retain it.
	Send(to model.NodeID, batch []byte)
	// SendDeferred is Send for a batch that can wait for other traffic, up to the next tick.
	SendDeferred(to model.NodeID, batch []byte)
	// GetReplicas returns the presumed replicas of shard, preferred leader first.
	// The result may be outdated; it affects only progress.
	GetReplicas(shard model.ShardID) []model.NodeID
	// CanDial reports whether a new connection to node has recently succeeded. It starts an attempt and does not wait for it.
	CanDial(node model.NodeID) bool
	// ReportLiveness is told when a node that shares a group starts or stops being heard and healthy.
	ReportLiveness(node model.NodeID, isLive bool)
	// ReportDemotion is told when this node has demoted a lost voter. Unlike the other methods, it
	// is called by the Application, as part of completing a Proposal.
	ReportDemotion(shard model.ShardID, node model.NodeID)
}

// Application runs the state machine of one Replica. It executes StartApply, the capture of
// StartCheckpoint, and StartInstall in call order, and reports each result to the Replica.
type Application interface {
	// StartApply applies entries, completes their proposals and calls ReportApplied.
	StartApply(entries []CommittedEntry)
	// StartCheckpoint makes the state at position durable and calls ReportCheckpoint.
	StartCheckpoint(position Position)
	// StartFetch copies the latest checkpoint of from and calls ReportFetch.
	StartFetch(from model.NodeID)
	// StartInstall waits until a running checkpoint has been reported, durably replaces the
	// state with the last copy, and calls ReportInstall.
	StartInstall()
	// SetLeader announces the presumed leader, or 0. servingTerm is not 0 if this replica leads
	// and has applied an entry of that term.
	SetLeader(leader model.NodeID, servingTerm uint64)
}

// Proposal receives the outcome of a proposed entry, exactly once.
type Proposal interface {
	Complete(result any, err error)
}

// CommittedEntry is an entry to apply.
type CommittedEntry struct {
	Index uint64
	// Data is nil for empty and membership entries.
	Data     []byte
	Location wal.Location
	// Proposal is not nil if the entry's proposer is waiting on this node.
	Proposal Proposal
}
