// Package multiraft replicates many state machines with Raft over one shared log and one
// connection per peer.
//
// The protocol is in package core, which does no I/O. This package drives it: an executor
// serializes calls to the core, one goroutine ticks it, one syncs the log, one frees truncated
// segments, and each group that has work runs its state machine on one of a pool. Neither a sync nor a state machine can
// therefore delay heartbeats or other groups.
package multiraft

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/cluster/wal"
	"gitfleet/internal/model"
	"gitfleet/internal/support/idlepool"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/threads"
	"gitfleet/internal/support/wait"
)

const (
	// DefaultCheckpointBytes is used if Config.CheckpointBytes is 0.
	DefaultCheckpointBytes = 512 << 20
	// MaxEntryBytes is the largest data that Group.Propose accepts.
	MaxEntryBytes = 16 << 20

	segmentsPerCheckpoint = 16
	maxMessageBytes       = 256 << 10
	pollInterval          = 2 * time.Millisecond
	tombstoneSyncTimeout  = 5 * time.Second
	// With fewer than busyEntryCount entries in a tick, a deferred entry would rarely share a sync.
	busyEntryCount = 8
)

// Config describes a Host.
type Config struct {
	// Directory holds the shared log.
	Directory string
	Network   *transport.Network
	// OpenStateMachine loads the durable state of a shard, or creates an empty one. It is
	// first called by Start, with the Host that runs the shard's group.
	OpenStateMachine func(*Host, model.ShardID) (StateMachine, error)
	// GetReplicas returns the presumed replicas of a shard, preferred leader first. An empty
	// replica asks them for the membership. It must not block or call the Host.
	GetReplicas func(model.ShardID) []model.NodeID
	// OnLiveness, if not nil, is told when a node that shares a group starts or stops being
	// heard and healthy. Calls come from one goroutine.
	OnLiveness func(node model.NodeID, live bool)
	// CheckpointBytes is the size around which checkpoints keep the shared log.
	CheckpointBytes int64
	// MinResignationTimeout extends the time after which a leader with a silent quorum or a stalled log steps down.
	// Nodes use 0. Tests set it so that a starved goroutine or a slow disk does not end a term.
	MinResignationTimeout time.Duration
}

// Host runs the Raft groups of one node. It is safe for concurrent use.
type Host struct {
	config       Config
	log          *wal.Log
	storedShards []model.ShardID
	environment  *environment

	syncSignal, releaseSignal wait.Signal
	isLogFailing              atomic.Bool

	executor executor
	// These fields belong to the executor. isActive is set between Start and Close.
	node     *core.Node
	isActive bool
	// requestedOffset is the offset for which syncSignal was last notified.
	requestedOffset uint64
	hasHoldTimer    bool

	// lifecycleMutex serializes changes of groups.
	lifecycleMutex sync.Mutex
	// A shard's element of shardMutexes is acquired first, and also covers the destruction of its state, which removals counts.
	shardMutexes    [64]sync.Mutex
	removals        sync.WaitGroup
	groups          model.ShardTable[Group]
	changedShards   shardSet
	requestCounts   shardCounter
	applicationPool *idlepool.Pool[*application]

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// Open replays the shared log. Damaged records are skipped, which leaves a stale disk.
func Open(config Config) (*Host, error) {
	checkpointBytes := uint64(cmp.Or(config.CheckpointBytes, DefaultCheckpointBytes))
	replay := core.NewReplay()
	log, err := wal.Open(wal.Config{
		Directory:      config.Directory,
		SegmentBytes:   checkpointBytes / segmentsPerCheckpoint,
		NeedsAsyncSync: threads.NeedsAsyncIO,
		OnRecord:       replay.AddRecord,
		OnCorruption: func(offset uint64) {
			corruptionsTotal.Inc()
			slog.Error("skipping corrupt log records", "directory", config.Directory, "offset", offset)
		},
	})
	if err != nil {
		return nil, fmt.Errorf("open Raft log: %w", err)
	}
	h := &Host{config: config, log: log, storedShards: replay.ListShards(),
		environment: newEnvironment(config), syncSignal: wait.NewSignal(), releaseSignal: wait.NewSignal()}
	_, endOffset := log.GetRange()
	h.node = core.NewNode(core.Config{Self: config.Network.Self(), Seed: rand.Uint64(), Environment: h.environment,
		Logger: slog.Default(), Log: log, Replay: replay, EndOffset: endOffset,
		CheckpointBytes: checkpointBytes, MaxMessageBytes: maxMessageBytes, BusyEntryCount: busyEntryCount,
		MinResignationTicks: uint64(config.MinResignationTimeout / core.TickInterval),
		LaneCount:           maxLaneCount, RunLanes: runLanes})
	h.executor.prepare, h.executor.flush = h.prepareTask, h.flushNode
	h.applicationPool = idlepool.New((*application).runTasks)
	h.ctx, h.cancel = context.WithCancel(context.Background())
	config.Network.OnMessage(h.receiveBatch)
	h.goroutines.Go(h.runSyncLoop)
	return h, nil
}

// Start reopens the groups in the log and begins to exchange messages.
func (h *Host) Start() error {
	for _, shard := range h.storedShards {
		if err := h.Join(shard); err != nil {
			return err
		}
	}
	h.executor.submitAndWait(func() { h.isActive = true })
	h.goroutines.Go(h.runTickLoop)
	h.goroutines.Go(h.runReleaseLoop)
	h.goroutines.Go(func() { h.environment.deliverLiveness(h.ctx) })
	return nil
}

// Bootstrap creates the group of shard. It is called once on each of voters, with the same list,
// and the group elects a leader once all of them run. It acts like Join on an existing replica.
func (h *Host) Bootstrap(shard model.ShardID, voters []model.NodeID) error {
	if self := h.config.Network.Self(); !slices.Contains(voters, self) {
		return status.Errorf(status.Invalid, "voters %v of shard %d do not include node %v", voters, shard, self)
	}
	if err := h.openGroup(shard, voters, nil); err != nil {
		return err
	}
	return h.waitForSync(h.ctx)
}

// Join starts a replica of shard, which catches up from the group's leader. It is idempotent.
func (h *Host) Join(shard model.ShardID) error { return h.openGroup(shard, nil, nil) }

// Recreate destroys the replica of a lost shard and starts an empty one. One node is given the
// voters of the new group and creates it; the others pass nil. See core.Replica.Recreate for lostEpoch.
func (h *Host) Recreate(shard model.ShardID, voters []model.NodeID, lostEpoch model.RecoveryEpoch) error {
	// Remove destroys only the files of an open replica.
	if err := cmp.Or(h.Join(shard), h.Remove(shard)); err != nil {
		return err
	}
	createGroup := func(replica *core.Replica) {
		if len(voters) > 0 {
			replica.Recreate(voters, lostEpoch)
		}
	}
	if err := h.openGroup(shard, nil, createGroup); err != nil {
		return err
	}
	return h.waitForSync(h.ctx)
}

func (h *Host) openGroup(shard model.ShardID, bootstrapVoters []model.NodeID, initializeReplica func(*core.Replica)) error {
	defer h.lockShard(shard).Unlock()
	h.lifecycleMutex.Lock()
	defer h.lifecycleMutex.Unlock()
	if h.ctx.Err() != nil {
		return status.Errorf(status.Unavailable, "cannot open shard %d on a closed host", shard)
	}
	if shard > model.MaxShardCount {
		return status.Errorf(status.Invalid, "cannot open shard %d: the limit is %d", shard, model.MaxShardCount)
	}
	if h.GetGroup(shard) != nil {
		return nil
	}
	stateMachine, err := h.config.OpenStateMachine(h, shard)
	if err != nil {
		return fmt.Errorf("open state machine of shard %d: %w", shard, err)
	}
	checkpoint := stateMachine.GetCheckpoint()
	a := newApplication(h, stateMachine, checkpoint.Index)
	a.shard = shard
	a.isRunning = true // The first tasks wait until the state machine can find its group.
	h.executor.submitAndWait(func() {
		if a.replica = h.node.OpenReplica(shard, a, checkpoint, bootstrapVoters); initializeReplica != nil {
			initializeReplica(a.replica)
		}
	})
	h.groups.GetSlot(shard).Store(&Group{host: h, shard: shard, replica: a.replica, application: a})
	h.changedShards.add(shard)
	a.goroutines.Add(1)
	h.applicationPool.Go(a)
	return nil
}

// Remove stops the replica of shard, if there is one, and destroys its state. The node must
// already have been removed from the group.
func (h *Host) Remove(shard model.ShardID) error {
	defer h.lockShard(shard).Unlock()
	h.lifecycleMutex.Lock()
	group := h.GetGroup(shard)
	if group == nil || h.ctx.Err() != nil {
		h.lifecycleMutex.Unlock()
		return nil
	}
	h.removals.Add(1)
	defer h.removals.Done()
	h.lifecycleMutex.Unlock() // Removals share their syncs, and do not delay the opening of other shards.
	h.executor.submitAndWait(func() { h.node.StopReplica(group.replica) })
	group.application.stop()
	h.groups.GetSlot(shard).Store(nil)
	h.changedShards.add(shard)
	// On a full disk the tombstone becomes durable only after Destroy has freed space.
	ctx, cancel := context.WithTimeout(h.ctx, tombstoneSyncTimeout)
	defer cancel()
	if err := h.waitForSync(ctx); err != nil {
		slog.Warn("destroying replica before its tombstone is durable", "shard", shard, "error", err)
	}
	if err := group.application.stateMachine.Destroy(); err != nil {
		return fmt.Errorf("destroy state machine of shard %d: %w", shard, err)
	}
	h.executor.submitAndWait(func() { h.node.ForgetReplica(shard) })
	return nil
}

func (h *Host) lockShard(shard model.ShardID) *sync.Mutex {
	mutex := &h.shardMutexes[int(shard)%len(h.shardMutexes)]
	mutex.Lock()
	return mutex
}

// GetGroup returns the replica of shard, or nil. It takes no lock.
func (h *Host) GetGroup(shard model.ShardID) *Group { return h.groups.Load(shard) }

// ListGroups returns the shards that have a replica on this node, in ascending order.
func (h *Host) ListGroups() (shards []model.ShardID) {
	for shard := range h.groups.Range {
		shards = append(shards, shard)
	}
	return shards
}

// ForceRecover makes a leaderless replica proceed, after about a second, with only the voters among
// survivors; see core.Replica.ForceRecover. Call it on every surviving replica of shard.
func (h *Host) ForceRecover(shard model.ShardID, survivors ...model.NodeID) error {
	group := h.GetGroup(shard)
	if group == nil {
		return status.Errorf(status.NotFound, "node %v has no replica of shard %d", h.config.Network.Self(), shard)
	}
	h.executor.submitAndWait(func() { group.replica.ForceRecover(survivors...) })
	return nil
}

// TransferLeaderships transfers every leadership that has a caught-up voter, and returns when that is done
// or ctx ends. The node leads again only where no other voter does.
func (h *Host) TransferLeaderships(ctx context.Context) {
	h.executor.submit(h.node.StartLeadershipTransfer)
	if err := h.waitUntil(ctx, h.node.IsLeadershipTransferComplete); err != nil {
		slog.Warn("leadership hand-over is incomplete", "error", err)
	}
}

// WaitForVoterChanges follows TransferLeaderships. It returns when no local group is about to demote a lost
// voter or to promote a returned one, or when ctx ends. A restart then waits for no lost node.
func (h *Host) WaitForVoterChanges(ctx context.Context) {
	if err := h.waitUntil(ctx, func() bool { return !h.node.HasPendingVoterChanges() }); err != nil {
		slog.Warn("stopping during a change of voters", "error", err)
	}
}

// SetHealthy declares whether this node can serve. While it cannot, it gives up and declines
// leadership, is demoted in its groups, and its peers report it as not live.
func (h *Host) SetHealthy(isHealthy bool) {
	h.executor.submit(func() { h.node.SetHealthy(isHealthy) })
}

// IsLogFailing reports whether the last write or sync of the log returned an error.
func (h *Host) IsLogFailing() bool { return h.isLogFailing.Load() }

// Close fails pending requests and returns once no state machine method is running.
func (h *Host) Close() error {
	h.lifecycleMutex.Lock()
	h.removals.Wait()
	wasClosed := h.ctx.Err() != nil
	h.cancel()
	h.lifecycleMutex.Unlock()
	if wasClosed {
		return nil
	}
	h.executor.submitAndWait(func() {
		h.isActive = false
		h.node.Close()
	})
	for _, group := range h.groups.Range {
		group.application.stop()
	}
	h.applicationPool.Close()
	h.goroutines.Wait()
	_, err := h.log.Sync()
	return cmp.Or(err, h.log.Close())
}

// waitUntil polls condition on the executor.
func (h *Host) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		var isMet bool
		if h.executor.submitAndWait(func() { isMet = condition() }); isMet {
			return nil
		}
		if !wait.Sleep(ctx, pollInterval) {
			return status.Errorf(status.OutcomeUnknown, "stopped waiting for Raft: %v", ctx.Err())
		}
	}
}

// waitForSync returns once the records appended so far are durable.
func (h *Host) waitForSync(ctx context.Context) error {
	var endOffset uint64
	h.executor.submitAndWait(func() { endOffset = h.node.GetEndOffset() })
	return h.waitUntil(ctx, func() bool {
		_, syncedOffset := h.log.GetRange()
		return syncedOffset >= endOffset
	})
}
