package large

import (
	"context"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"gitfleet/bench/deployment"
)

const samplingInterval = 100 * time.Millisecond

// memorySampler tracks the peak memory of the nodes of a local deployment and of their children.
type memorySampler struct {
	// initialBytes maps each node's process id to its first resident set size.
	initialBytes    map[int]int64
	nodeGrowthBytes int64
	childBytes      int64
}

func newMemorySampler(target *deployment.Deployment) *memorySampler {
	s := &memorySampler{initialBytes: map[int]int64{}}
	for _, node := range target.Nodes {
		s.initialBytes[node.PID] = 0
	}
	s.takeSample()
	return s
}

func (s *memorySampler) sampleUntilDone(ctx context.Context) {
	for ticks := time.Tick(samplingInterval); ctx.Err() == nil; <-ticks {
		s.takeSample()
	}
}

func (s *memorySampler) takeSample() {
	processes, _ := procfs.AllProcs() // Without /proc, every figure stays 0.
	for _, process := range processes {
		group, err := unix.Getpgid(process.PID)
		initialBytes, isServer := s.initialBytes[group]
		if err != nil || !isServer {
			continue
		}
		switch status, err := process.NewStatus(); {
		case err != nil: // The process has exited.
		case process.PID != group:
			s.childBytes = max(s.childBytes, int64(status.RssAnon))
		case initialBytes == 0:
			s.initialBytes[group] = int64(status.VmRSS)
		default:
			s.nodeGrowthBytes = max(s.nodeGrowthBytes, int64(status.VmRSS)-initialBytes)
		}
	}
}
