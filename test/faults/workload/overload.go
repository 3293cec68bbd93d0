package workload

import (
	"context"
	"sync"
	"sync/atomic"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/git/object"
	"gitfleet/test/faults/history"
)

const (
	// Half of the clients share one repository, which exceeds the limits for a repository.
	// The others have one each, which exceeds the limits for a node.
	burstClientCount = 2000
	burstCount       = 4
)

// SendBursts overloads the node at url with simultaneous pushes, and returns how many of them
// were refused after their pack was sent.
func (w *Workload) SendBursts(ctx context.Context, url string) (refusedCount int64, err error) {
	endpoint, err := gitclient.NewEndpoint(url)
	if err != nil {
		return 0, err
	}
	targets := make([]*repository, burstClientCount/2)
	w.runSessions(ctx, len(targets), func(s *session, index int) {
		targets[index], _ = s.createRepository(history.Operation{Kind: history.Create, Name: s.generateName("burst")})
	})
	var refusals atomic.Int64
	for range burstCount {
		var barrier sync.WaitGroup
		barrier.Add(burstClientCount)
		w.runSessions(ctx, burstClientCount, func(s *session, index int) {
			if s.pushAtBarrier(targets[min(index, len(targets)-1)], endpoint, &barrier) {
				refusals.Add(1)
			}
		})
	}
	w.runSessions(ctx, len(targets), func(s *session, index int) {
		if targets[index] != nil {
			s.deleteRepository(targets[index])
		}
	})
	return refusals.Load(), nil
}

func (w *Workload) runSessions(ctx context.Context, count int, run func(s *session, index int)) {
	var group sync.WaitGroup
	for index := range count {
		group.Go(func() { run(w.newSession(ctx), index) })
	}
	group.Wait()
}

// pushAtBarrier sends its pack once every client has an advertisement. It then asks for the
// commit of a refused push by id. target is nil if its creation failed.
func (s *session) pushAtBarrier(target *repository, endpoint *gitclient.Endpoint, barrier *sync.WaitGroup) (isRefused bool) {
	markReady := sync.OnceFunc(barrier.Done)
	defer markReady()
	if target == nil {
		return false
	}
	var push *history.Operation
	s.repeatUntilAnswered(func() *history.Operation {
		push = s.sendPush(target, endpoint, pushOptions{refs: s.pickBranch(), onSend: func() { markReady(); barrier.Wait() }})
		if push.Kind == history.Push {
			return &history.Operation{Outcome: history.OK} // Only the advertisement is repeated.
		}
		return push
	})
	if push.Kind != history.Push || push.Outcome != history.Failed {
		return false
	}
	id, _ := object.SHA1.ParseID([]byte(push.Updates[0].New)) // buildPush has formatted it.
	s.repeatUntilAnswered(func() *history.Operation { return s.probeCommit(target, id) })
	return true
}
