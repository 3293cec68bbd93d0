package owner

import (
	"context"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/wait"
)

// shard is the state that the owner keeps beside a local replica, and uses while that replica leads.
type shard struct {
	id       model.ShardID
	service  *Service
	replica  *replica.Replica
	observer *observer

	recoverySignal wait.Signal
	// enteredTerm is the last term in which enterEpoch succeeded.
	enteredTerm atomic.Uint64
	clock       clock.TermClock
	auditSealer auditSealer
	writes      writeQueues
	pins        pinBatcher
	outbox      atomic.Pointer[outbox]
	streams     eventStreams
	// emptyScan is the scanPosition at which the shard last had no restored fork.
	emptyScan   atomic.Value
	updatePins  pinBatcher
	unpinSlots  *semaphore.Weighted
	compactions singleflight.Group
	collections sync.Map // model.RepoID -> *runningCollection
	// activeForks and activeStages hold what requests on this node are still working on.
	// Maintenance aborts any other pending fork or open stage.
	activeForks  sync.Map // model.RepoID -> nil
	activeStages sync.Map // nonce -> *stage
	// membershipMutex is shared while extents are published and exclusive while voters change.
	membershipMutex sync.RWMutex
}

// OpenShard opens the local replica of a data shard and starts the loops of its owner, which end with the replica.
func (s *Service) OpenShard(host *multiraft.Host, id model.ShardID) (multiraft.StateMachine, error) {
	changes := &observer{id: id, refs: s.refs, recentPushes: s.recentPushes, maintenanceSignal: wait.NewSignal(), expirySignal: wait.NewSignal(), housekeepingSignal: wait.NewSignal(), outboxSignal: wait.NewSignal()}
	r, err := s.config.Replicas.OpenReplica(host, id, changes)
	if err != nil {
		return nil, err
	}
	opened := &shard{
		id: id, service: s, replica: r, observer: changes,
		recoverySignal: wait.NewSignal(), unpinSlots: semaphore.NewWeighted(maxConcurrentUnpins),
	}
	r.StartTask(opened.runMaintenance)
	r.StartTask(opened.runExpiry)
	r.StartTask(opened.runHousekeeping)
	r.StartTask(opened.runPinRebuild)
	r.StartTask(opened.runReclamation)
	r.StartTask(opened.runOutbox)
	s.shards.Store(id, opened)
	context.AfterFunc(r.Context(), func() { s.shards.CompareAndDelete(id, opened) })
	return r, nil
}

// observer implements replica.Observer: it invalidates the owner's caches and wakes its loops.
type observer struct {
	id           model.ShardID
	refs         *refCache
	recentPushes *recentPushCache

	feeds feedBuffer

	maintenanceSignal, housekeepingSignal, expirySignal, outboxSignal wait.Signal
	// expiryCheckTime is when runExpiry runs next without a signal, in Unix milliseconds.
	expiryCheckTime atomic.Int64
}

func (o *observer) OnNewTerm() {
	o.housekeepingSignal.Notify()
	o.maintenanceSignal.Notify()
	o.expirySignal.Notify()
	o.outboxSignal.Notify()
	o.feeds.endWaits()
}

func (o *observer) OnRelease(id model.RepoID) {
	o.refs.Invalidate(id)
	o.recentPushes.remove(id)
	o.maintenanceSignal.Notify()
}

func (o *observer) OnReset() {
	for id := range o.refs.Keys() {
		if id.Shard() == o.id {
			o.refs.Invalidate(id)
		}
	}
}

func (o *observer) OnCollectionDue() {
	o.expirySignal.Notify()
	o.housekeepingSignal.Notify()
}

func (o *observer) OnExpiryChange(expiresAt int64) {
	if expiresAt < o.expiryCheckTime.Load() {
		o.expirySignal.Notify()
	}
}
