package multiraft

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"gitfleet/internal/model"
	"gitfleet/internal/support/wait"
)

// environment implements core.Environment.
type environment struct {
	config Config
	// deferredPeers belongs to the executor. It holds the nodes that may have an unsent deferred batch.
	deferredPeers map[model.NodeID]struct{}

	mutex sync.Mutex
	// livenessChanges holds the latest undelivered change of each node.
	livenessChanges map[model.NodeID]bool
	livenessSignal  wait.Signal
	// dialStartTimes and dialSuccessTimes hold the last attempt of CanDial for each node.
	dialStartTimes, dialSuccessTimes map[model.NodeID]time.Time
}

// demotionLogging keeps the loss of a node from writing a line for each of thousands of groups.
var demotionLogging = rate.Sometimes{First: 64, Interval: time.Second}

// dialProbeInterval separates the attempts of CanDial, and is their timeout.
const dialProbeInterval = 2 * time.Second

func newEnvironment(config Config) *environment {
	return &environment{config: config, deferredPeers: map[model.NodeID]struct{}{},
		livenessChanges: map[model.NodeID]bool{}, livenessSignal: wait.NewSignal(),
		dialStartTimes: map[model.NodeID]time.Time{}, dialSuccessTimes: map[model.NodeID]time.Time{}}
}

func (e *environment) Send(to model.NodeID, batch []byte) { e.config.Network.Send(to, batch) }

func (e *environment) SendDeferred(to model.NodeID, batch []byte) {
	e.config.Network.SendDeferred(to, batch)
	e.deferredPeers[to] = struct{}{}
}

func (e *environment) flushDeferred() {
	for node := range e.deferredPeers {
		e.config.Network.FlushDeferred(node)
	}
	clear(e.deferredPeers)
}

func (e *environment) GetReplicas(shard model.ShardID) []model.NodeID {
	return e.config.GetReplicas(shard)
}

func (e *environment) CanDial(node model.NodeID) bool {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if time.Since(e.dialStartTimes[node]) >= dialProbeInterval {
		e.dialStartTimes[node] = time.Now()
		go e.probeDial(node)
	}
	return time.Since(e.dialSuccessTimes[node]) < 2*dialProbeInterval
}

func (e *environment) probeDial(node model.NodeID) {
	ctx, cancel := context.WithTimeout(context.Background(), dialProbeInterval)
	defer cancel()
	if e.config.Network.ProbeDial(ctx, node) == nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.dialSuccessTimes[node] = time.Now()
	}
}

func (e *environment) ReportLiveness(node model.NodeID, isLive bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.livenessChanges[node] = isLive
	e.livenessSignal.Notify()
}

func (e *environment) ReportDemotion(shard model.ShardID, node model.NodeID) {
	demotionsTotal.Inc()
	demotionLogging.Do(func() { slog.Info("demoted a lost voter", "shard", shard, "peer", node) })
}

// deliverLiveness calls Config.OnLiveness outside the executor until ctx ends.
func (e *environment) deliverLiveness(ctx context.Context) {
	for e.config.OnLiveness != nil && e.livenessSignal.Wait(ctx) {
		e.mutex.Lock()
		changes := e.livenessChanges
		e.livenessChanges = map[model.NodeID]bool{}
		e.mutex.Unlock()
		for node, isLive := range changes {
			e.config.OnLiveness(node, isLive)
		}
	}
}
