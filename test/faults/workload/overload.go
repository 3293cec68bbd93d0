package workload

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/git/object"
	"gitfleet/test/faults/history"
)

const (
	// Of the clients of a burst, burstRepositoryCount have a repository each, which exceeds the limits
	// for a node. The others share one, which exceeds the limits for a repository.
	burstRepositoryCount = 1000
	// The number of clients doubles after each burst without a refusal.
	minBurstClientCount, maxBurstClientCount = 4000, 16_000
	burstCount                               = 4
)

// SendBursts overloads the node at url with simultaneous pushes until burstCount bursts have had a
// push refused after its pack was sent. It returns the number of such pushes, and fails if there is none.
func (w *Workload) SendBursts(ctx context.Context, url string) (refusedCount int64, err error) {
	endpoint, err := gitclient.NewEndpoint(url)
	if err != nil {
		return 0, err
	}
	targets := make([]*repository, burstRepositoryCount)
	w.runSessions(ctx, len(targets), func(s *session, index int) {
		targets[index], _ = s.createRepository(history.Operation{Kind: history.Create, Name: s.generateName("burst")})
	})
	for clientCount, completedCount := minBurstClientCount, 0; completedCount < burstCount && clientCount <= maxBurstClientCount; {
		count := w.sendBurst(ctx, targets, endpoint, clientCount)
		if count > 0 {
			refusedCount += count
			completedCount++
		} else {
			clientCount *= 2
		}
	}
	w.runSessions(ctx, len(targets), func(s *session, index int) {
		if targets[index] != nil {
			s.deleteRepository(targets[index])
		}
	})
	if refusedCount == 0 {
		return 0, fmt.Errorf("%s refused none of %d simultaneous pushes", url, maxBurstClientCount)
	}
	return refusedCount, nil
}

func (w *Workload) sendBurst(ctx context.Context, targets []*repository, endpoint *gitclient.Endpoint, clientCount int) (refusedCount int64) {
	var refusals atomic.Int64
	var barrier sync.WaitGroup
	barrier.Add(clientCount)
	w.runSessions(ctx, clientCount, func(s *session, index int) {
		if s.pushAtBarrier(targets[min(index, len(targets)-1)], endpoint, &barrier) {
			refusals.Add(1)
		}
	})
	return refusals.Load()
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
