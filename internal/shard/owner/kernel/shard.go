package kernel

import (
	"context"
	"sync/atomic"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/wait"
)

// Shard is the state that the owner keeps beside a local replica, and uses while that replica leads.
type Shard struct {
	ShardID model.ShardID
	Config  *Config
	Router  *router.Router
	// Replica is nil while the features open their state.
	Replica *replica.Replica
	// MaintenanceSignal reports an abandoned stage or fork, or a released repository. RecoverySignal reports a new
	// recovery epoch or a lost extent.
	MaintenanceSignal, RecoverySignal wait.Task

	node *Node
	// bindings has a func(Leader) L for each Feature[L].
	bindings  []any
	observers observerList
	tasks     []func()
	loops     leaderLoops
	// enteredTerm is the last term in which EnterEpoch succeeded.
	enteredTerm atomic.Uint64
	clock       clock.TermClock
	auditSealer auditSealer
}

// OpenShard opens the local replica of a data shard and starts the features' tasks, which end with the replica.
func (n *Node) OpenShard(host *multiraft.Host, id model.ShardID) (multiraft.StateMachine, error) {
	s := &Shard{ShardID: id, Config: n.Config, Router: n.Router, node: n}
	s.AddObserver(&s.loops)
	for _, openFeature := range n.openFeatures {
		s.bindings = append(s.bindings, openFeature(s))
	}
	var err error
	if s.Replica, err = n.Config.Replicas.OpenReplica(host, id, s.observers); err != nil {
		return nil, err
	}
	for _, startTask := range s.tasks {
		startTask()
	}
	s.tasks = nil
	s.Replica.AddTask(&s.loops.termTask, MaintenanceDelay, s.wakeLoopsInNewTerm)
	n.shards.GetSlot(id).Store(s)
	context.AfterFunc(s.Replica.Context(), func() { n.shards.GetSlot(id).CompareAndSwap(s, nil) })
	return s.Replica, nil
}

// AddTask has start called once the replica is open. start must not block. Only the open function of a Feature may call it.
func (s *Shard) AddTask(start func()) { s.tasks = append(s.tasks, start) }

// AddObserver reports the replica's changes to observer. Only the open function of a Feature may call it.
func (s *Shard) AddObserver(observer replica.Observer) { s.observers = append(s.observers, observer) }

// BaseObserver is a replica.Observer that ignores every change. A feature embeds it and overrides what it needs.
type BaseObserver struct{}

func (BaseObserver) OnNewTerm()             {}
func (BaseObserver) OnRelease(model.RepoID) {}
func (BaseObserver) OnReset()               {}
func (BaseObserver) OnCollectionDue()       {}
func (BaseObserver) OnExpiryChange(int64)   {}

// observerList is a replica.Observer that calls each of its elements.
type observerList []replica.Observer

func (list observerList) OnNewTerm() {
	for _, observer := range list {
		observer.OnNewTerm()
	}
}

func (list observerList) OnRelease(id model.RepoID) {
	for _, observer := range list {
		observer.OnRelease(id)
	}
}

func (list observerList) OnReset() {
	for _, observer := range list {
		observer.OnReset()
	}
}

func (list observerList) OnCollectionDue() {
	for _, observer := range list {
		observer.OnCollectionDue()
	}
}

func (list observerList) OnExpiryChange(expiresAt int64) {
	for _, observer := range list {
		observer.OnExpiryChange(expiresAt)
	}
}
