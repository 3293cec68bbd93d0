package soak

import (
	"context"
	"fmt"
	"sync"
	"time"

	"gitfleet/bench/deployment"
	"gitfleet/internal/support/wait"
)

const (
	// stallTimeout without a completed push anywhere is a stall. No single fault should cause one.
	stallTimeout      = 3 * time.Second
	stallPollInterval = 250 * time.Millisecond
)

// saveReferenceProfiles saves profiles of the reference node and its first worker in the middle of each
// window of the summary. `go tool pprof -diff_base` on two of them locates a leak.
func (s *soak) saveReferenceProfiles(ctx context.Context) error {
	referenceNode, window, start := s.run.Deployment.Nodes[referenceIndex], s.Session.Duration/summaryWindowCount, time.Now()
	for elapsed := window / 2; wait.Sleep(ctx, time.Until(start.Add(elapsed))); elapsed += window {
		suffix := fmt.Sprintf("-%.0fs.pprof", elapsed.Seconds())
		s.saveProfile(referenceNode, "heap?gc=1", "node-heap"+suffix)
		s.saveProfile(referenceNode, "goroutine", "node-goroutines"+suffix)
		s.saveProfile(referenceNode, "heap?gc=1&worker=0", "worker-heap"+suffix)
		s.saveProfile(referenceNode, "goroutine?worker=0", "worker-goroutines"+suffix)
	}
	return nil
}

// watchForStalls saves the stacks of every node once during each stall.
func (s *soak) watchForStalls(ctx context.Context) error {
	var dumps sync.WaitGroup
	defer dumps.Wait()
	var pushCount int64
	var longestGap time.Duration
	for lastProgress, hasDumped := time.Now(), false; wait.Sleep(ctx, stallPollInterval); {
		gap := time.Since(lastProgress)
		longestGap = max(longestGap, gap)
		if count := s.run.Recorder.CountCompleted("push"); count > pushCount {
			pushCount, lastProgress, hasDumped = count, time.Now(), false
		} else if gap > stallTimeout && !hasDumped {
			s.logger.Printf("STALL: no push has completed for %v; saving goroutine dumps", stallTimeout)
			hasDumped = true
			for _, node := range s.run.Deployment.Nodes {
				name := fmt.Sprintf("stall-%s-%s.txt", time.Now().Format("150405"), node.ID)
				dumps.Go(func() { s.saveProfile(node, "goroutine?debug=2", name) })
			}
		}
	}
	s.logger.Printf("longest time without a completed push: %.2f s, sampled every %v", longestGap.Seconds(), stallPollInterval)
	return nil
}

// saveProfile only logs a failure, because node may be the target of a fault.
func (s *soak) saveProfile(node *deployment.Node, profile, fileName string) {
	content, err := s.getDiagnostics(node, "/debug/pprof/"+profile)
	if err == nil {
		err = s.writeOutputFile(fileName, content)
	}
	if err != nil {
		s.logger.Printf("%s was not saved: %v", fileName, err)
	}
}
