package soak

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"syscall"
	"time"

	"gitfleet/api"
	"gitfleet/internal/node/localcluster"
	"gitfleet/internal/support/wait"
)

const (
	minFaultDuration = 2 * time.Second
	maxFaultDuration = 8 * time.Second
	// outageDuration exceeds the default --grace-period, so the node's replicas are replaced.
	outageDuration     = 35 * time.Second
	healthPollInterval = 500 * time.Millisecond
)

// faultKind is a way to disrupt a node. Every fault ends by resuming or restarting the node.
type faultKind struct {
	name string
	// weight is the number of faults of this kind in each round.
	weight int
	// keepsProcesses is set if the fault may hit the reference node.
	keepsProcesses bool
	extraDuration  time.Duration
	begin          func(*localcluster.Node) error
}

var faultKinds = []faultKind{
	{name: "pause", weight: 6, keepsProcesses: true, begin: pauseNode},
	{name: "kill", weight: 5, begin: killNode},
	{name: "stop", weight: 2, begin: stopNode},
	{name: "kill-workers", weight: 2, begin: killWorkers},
	{name: "empty-disk", weight: 1, begin: eraseNode},
	{name: "outage", weight: 1, extraDuration: outageDuration, begin: killNode},
}

type fault struct {
	faultKind
	nodeIndex       int
	delay, duration time.Duration
}

// drawRound returns every kind of fault, as often as its weight, in random order.
func drawRound(random *rand.Rand, nodeCount int, meanDelay time.Duration) (round []fault) {
	for _, kind := range faultKinds {
		firstIndex := referenceIndex + 1
		if kind.keepsProcesses {
			firstIndex = referenceIndex
		}
		for range kind.weight {
			round = append(round, fault{
				faultKind: kind, nodeIndex: firstIndex + random.IntN(nodeCount-firstIndex),
				delay: drawDuration(random, meanDelay/2, meanDelay*3/2), duration: kind.extraDuration + drawDuration(random, minFaultDuration, maxFaultDuration),
			})
		}
	}
	random.Shuffle(len(round), func(i, j int) { round[i], round[j] = round[j], round[i] })
	return round
}

func drawDuration(random *rand.Rand, minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(random.Float64()*float64(maximum-minimum))
}

// injectFaults injects one fault at a time. When ctx ends, it leaves the cluster healthy.
func (s *soak) injectFaults(ctx context.Context) error {
	for random := rand.New(rand.NewPCG(s.Seed, 1)); ; {
		for _, next := range drawRound(random, len(s.cluster.Nodes), s.FaultInterval) {
			if !wait.Sleep(ctx, next.delay) {
				return s.waitUntilHealthy()
			}
			if err := s.injectFault(ctx, next); err != nil {
				return fmt.Errorf("fault %s on node %d: %w", next.name, next.nodeIndex, err)
			}
		}
	}
}

func (s *soak) injectFault(ctx context.Context, injected fault) error {
	if err := s.checkNodesRunning(); err != nil {
		return err
	}
	node := s.cluster.Nodes[injected.nodeIndex]
	s.logger.Printf("%s %s for %.1f s", injected.name, node.ID, injected.duration.Seconds())
	if err := injected.begin(node); err != nil {
		return err
	}
	wait.Sleep(ctx, injected.duration)
	if err := s.restoreNode(node); err != nil {
		return err
	}
	return s.waitUntilHealthy()
}

func (s *soak) restoreNode(node *localcluster.Node) error {
	if node.IsRunning() {
		node.SendSignal(syscall.SIGCONT)
		return nil
	}
	s.processMutex.Lock()
	defer s.processMutex.Unlock()
	return errors.Join(node.Start(), s.cluster.WriteManifest())
}

func (s *soak) checkNodesRunning() error {
	for _, node := range s.cluster.Nodes {
		if !node.IsRunning() {
			return fmt.Errorf("node %s exited without a fault; its log ends with:\n%s", node.ID, node.ReadLogTail())
		}
	}
	return nil
}

// waitUntilHealthy waits until every shard has all its copies, so that faults never combine to lose data.
func (s *soak) waitUntilHealthy() (err error) {
	for deadline := time.Now().Add(recoveryTimeout); time.Now().Before(deadline); time.Sleep(healthPollInterval) {
		if err := s.checkNodesRunning(); err != nil {
			return err
		}
		if err = s.checkHealth(); err == nil {
			return nil
		}
	}
	return fmt.Errorf("the cluster did not recover within %v: %w", recoveryTimeout, err)
}

func (s *soak) checkHealth() error {
	for _, node := range s.run.Deployment.Nodes {
		var status api.Cluster
		body, err := s.getDiagnostics(node, "/v1/cluster")
		if err == nil {
			err = json.Unmarshal(body, &status)
		}
		if err != nil {
			return fmt.Errorf("read the cluster status from %s: %w", node.ID, err)
		}
		if status.UnderReplicatedShards > 0 {
			return fmt.Errorf("%d shards are under-replicated: %+v", status.UnderReplicatedShards, status.UnhealthyShards)
		}
	}
	return nil
}

func pauseNode(node *localcluster.Node) error {
	node.SendSignal(syscall.SIGSTOP)
	return nil
}

func stopNode(node *localcluster.Node) error {
	node.SendSignal(syscall.SIGTERM)
	return node.WaitForExit()
}

func killNode(node *localcluster.Node) error {
	node.SendSignal(syscall.SIGKILL)
	_ = node.WaitForExit() // The exit status reports the signal.
	return nil
}

func eraseNode(node *localcluster.Node) error {
	if err := killNode(node); err != nil {
		return err
	}
	return os.RemoveAll(node.DataDirectory)
}

func killWorkers(node *localcluster.Node) error {
	for _, worker := range listWorkers(node.PID) {
		_ = syscall.Kill(worker.PID, syscall.SIGKILL) // It fails only if the worker has just exited.
	}
	return nil
}
