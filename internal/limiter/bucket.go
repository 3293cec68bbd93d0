package limiter

import (
	"cmp"
	"container/heap"
	"context"
	"math"
	"time"

	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/timeline"
)

// unlimitedRate is the rate of a bucket that delays nothing.
var unlimitedRate = math.Inf(1)

// bucket is a token bucket whose waiters are served by self-clocked fair queueing. Each namespace gets an
// equal part of the rate, each family an equal part of that, and each repository of its family's, so small work passes large work.
// Limiter.mutex guards it.
type bucket struct {
	limiter *Limiter
	metrics bucketMetrics
	// rate is in seconds of cost per second. used counts the tokens taken in the controller's window.
	rate                        float64
	tokens, used, tokensAddedAt time.Duration

	waiters waiterHeap
	// flows holds the repositories that have a waiter. repositoryCounts counts them by getShareID, and
	// familyCounts counts their families by namespace.
	flows                          map[scheduler.Key]*flow
	repositoryCounts, familyCounts keyCounts
	// virtualTime is the finishTag of the last waiter that was served.
	virtualTime  time.Duration
	lastSequence uint64
	timer        *time.Timer
}

type flow struct {
	waiterCount int
	// cost is the sum of that of its waiters.
	finishTag, cost time.Duration
	// lastWait and lastBacklog are those of the waiter that has left last.
	lastWait, lastBacklog time.Duration
}

type waiter struct {
	key                        scheduler.Key
	cost, remaining, finishTag time.Duration
	sequence                   uint64
	// backlog is the cost of its flow at addedAt.
	backlog, addedAt time.Duration
	// heapIndex is -1 once the waiter has been served.
	heapIndex int
	served    chan struct{}
}

func newBucket(l *Limiter, resource string) bucket {
	return bucket{
		limiter: l, metrics: newBucketMetrics(resource), rate: unlimitedRate,
		flows: map[scheduler.Key]*flow{}, repositoryCounts: keyCounts{}, familyCounts: keyCounts{},
	}
}

func (b *bucket) addElapsedTokens(now time.Duration) {
	if b.rate == unlimitedRate {
		b.tokens = math.MaxInt64
	} else {
		capacity := scaleDuration(window, b.rate)
		b.tokens = min(min(b.tokens, capacity)+scaleDuration(now-b.tokensAddedAt, b.rate), capacity)
	}
	b.tokensAddedAt = now
}

// takeTokens returns the part of cost that was available.
func (b *bucket) takeTokens(cost time.Duration) time.Duration {
	taken := min(cost, b.tokens)
	b.tokens -= taken
	b.used += taken
	return taken
}

// takeSpareTokens takes up to cost tokens that no waiter needs, and returns their amount.
func (b *bucket) takeSpareTokens(cost, now time.Duration) time.Duration {
	b.serveWaiters(now)
	return b.takeTokens(cost)
}

// waitForTokens releases Limiter.mutex while it waits. It refuses at once if it expects to wait for
// more than maxWait. Otherwise it fails only when ctx ends.
func (b *bucket) waitForTokens(ctx context.Context, key scheduler.Key, cost, now time.Duration) error {
	return b.waitInGroup(ctx, key, nil, cost, now)
}

// waitWithTimeout is waitInGroup for a small request, whose client may give up after 30 s. It refuses at once
// if the backlog of key needs half of timeout at the rate at which it has been served. That must have taken
// more than sustainedLoadWindow, because a low rate that was set for earlier load lasts for as long.
func (b *bucket) waitWithTimeout(ctx context.Context, key scheduler.Key, group *waiterGroup, cost, now, timeout time.Duration) error {
	if own := b.flows[key]; own != nil && own.lastWait > 3*sustainedLoadWindow/2 &&
		scaleDuration(own.lastWait, own.cost.Seconds()/own.lastBacklog.Seconds()) > timeout/2 {
		b.metrics.refusals.Inc()
		return ErrOverloaded
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return b.waitInGroup(ctx, key, group, cost, now)
}

// waiterGroup lists, oldest first, waiters that have a second source of tokens. It may include some that have left.
type waiterGroup []*waiter

func (g *waiterGroup) removeFinished() {
	for len(*g) > 0 && (*g)[0].heapIndex < 0 {
		*g = (*g)[1:]
	}
}

// serveGroup gives tokens to the waiters of group, and returns those that are left.
func (b *bucket) serveGroup(group *waiterGroup, tokens time.Duration) time.Duration {
	for len(*group) > 0 && tokens > 0 {
		next := (*group)[0]
		if next.heapIndex >= 0 {
			taken := min(tokens, next.remaining)
			tokens, next.remaining = tokens-taken, next.remaining-taken
			if next.remaining == 0 {
				b.removeWaiter(next)
				close(next.served)
			}
		}
		group.removeFinished()
	}
	return tokens
}

// waitInGroup is waitForTokens for a member of group, which may be nil.
func (b *bucket) waitInGroup(ctx context.Context, key scheduler.Key, group *waiterGroup, cost, now time.Duration) error {
	_, err := b.waitForCost(ctx, key, group, cost, now)
	return err
}

// waitForCost is waitInGroup, and returns the part of cost that a failed wait has not received.
func (b *bucket) waitForCost(ctx context.Context, key scheduler.Key, group *waiterGroup, cost, now time.Duration) (remaining time.Duration, err error) {
	cost -= b.takeSpareTokens(cost, now)
	if cost == 0 && len(b.waiters) == 0 {
		return 0, nil
	}
	if b.estimatePrecedingCost(key, cost).Seconds() > b.rate*maxWait.Seconds() {
		b.metrics.refusals.Inc()
		return cost, ErrOverloaded
	}
	defer timeline.RecordStage(ctx, "limiter", time.Now())
	added := b.addWaiter(key, cost)
	if group != nil {
		*group = append(*group, added)
		defer group.removeFinished()
	}
	b.serveWaiters(now)
	b.limiter.mutex.Unlock()
	select {
	case <-added.served:
	case <-ctx.Done():
	}
	b.metrics.waitSeconds.Add((b.limiter.lockAndAdvance() - now).Seconds())
	if added.heapIndex < 0 {
		return 0, nil
	}
	b.removeWaiter(added)
	b.metrics.refusals.Inc()
	return added.remaining, ErrOverloaded
}

// estimatePrecedingCost returns the cost that the namespace of key receives before a new waiter, if all its flows stay busy.
func (b *bucket) estimatePrecedingCost(key scheduler.Key, cost time.Duration) time.Duration {
	repositoryCount := time.Duration(b.repositoryCounts[getShareID(key)])
	familyCost := cost * repositoryCount
	if own := b.flows[key]; own != nil {
		familyCost += own.cost*repositoryCount - cost
	}
	return familyCost * time.Duration(b.familyCounts[key.Namespace])
}

// getShareID identifies the family of key within its namespace.
func getShareID(key scheduler.Key) uint64 { return key.Namespace + getFamilyID(key) }

// getExcessFlowKey returns the flow of the cheap requests that exceed maxRepositoryShare. It has a low
// weight, because its repository has already had that share.
func getExcessFlowKey(key scheduler.Key) scheduler.Key {
	return scheduler.Key{Namespace: key.Namespace, Family: key.Repository - 1}
}

func isExcessFlowKey(key scheduler.Key) bool { return key.Family != 0 && key.Repository == 0 }

func (b *bucket) addWaiter(key scheduler.Key, cost time.Duration) *waiter {
	own := b.flows[key]
	if own == nil {
		own = new(flow)
		b.flows[key] = own
		if b.repositoryCounts.addCount(getShareID(key), 1) == 1 {
			b.familyCounts.addCount(key.Namespace, 1)
		}
	}
	own.waiterCount++
	own.cost += cost
	weightedCost := cost * time.Duration(b.familyCounts[key.Namespace]*b.repositoryCounts[getShareID(key)])
	if isExcessFlowKey(key) {
		weightedCost = scaleDuration(weightedCost, 1/gain)
	}
	own.finishTag = max(own.finishTag, b.virtualTime) + weightedCost
	b.lastSequence++
	added := &waiter{
		key: key, cost: cost, remaining: cost, finishTag: own.finishTag, sequence: b.lastSequence,
		backlog: own.cost, addedAt: b.tokensAddedAt, served: make(chan struct{}),
	}
	heap.Push(&b.waiters, added)
	b.metrics.waiting.Inc()
	return added
}

func (b *bucket) removeWaiter(removed *waiter) {
	heap.Remove(&b.waiters, removed.heapIndex)
	b.metrics.waiting.Dec()
	own := b.flows[removed.key]
	own.waiterCount--
	own.cost -= removed.cost
	own.lastWait, own.lastBacklog = b.tokensAddedAt-removed.addedAt, removed.backlog
	if own.waiterCount == 0 {
		delete(b.flows, removed.key)
		if b.repositoryCounts.addCount(getShareID(removed.key), -1) == 0 {
			b.familyCounts.addCount(removed.key.Namespace, -1)
		}
	}
}

// serveWaiters gives the tokens to one waiter after another, so that their work starts evenly spaced.
func (b *bucket) serveWaiters(now time.Duration) {
	b.addElapsedTokens(now)
	b.distributeTokens()
}

// refundTokens returns tokens that were taken for work that was not done.
func (b *bucket) refundTokens(tokens, now time.Duration) {
	b.addElapsedTokens(now)
	b.used -= tokens
	if b.rate != unlimitedRate {
		b.tokens += tokens
	}
	b.distributeTokens()
}

func (b *bucket) distributeTokens() {
	for len(b.waiters) > 0 {
		next := b.waiters[0]
		next.remaining -= b.takeTokens(next.remaining)
		if next.remaining > 0 {
			b.startTimer(min(scaleDuration(next.remaining, 1/b.rate)+time.Microsecond, window/2))
			return
		}
		b.virtualTime = next.finishTag
		b.removeWaiter(next)
		close(next.served)
	}
}

func (b *bucket) startTimer(delay time.Duration) {
	if b.timer != nil {
		b.timer.Reset(delay)
		return
	}
	b.timer = time.AfterFunc(delay, func() {
		now := b.limiter.lockAndAdvance()
		defer b.limiter.mutex.Unlock()
		b.serveWaiters(now)
	})
}

func (b *bucket) setRate(rate float64, now time.Duration) {
	b.addElapsedTokens(now)
	b.rate = rate
	b.serveWaiters(now)
}

// endWindow returns the tokens that were taken since its last call.
func (b *bucket) endWindow() (used time.Duration) {
	used, b.used = max(b.used, 0), min(b.used, 0) // A refund can follow the end of its window.
	b.metrics.costSeconds.Add(used.Seconds())
	return used
}

// waiterHeap has the lowest finishTag first.
type waiterHeap []*waiter

func (h waiterHeap) Len() int { return len(h) }

func (h waiterHeap) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].finishTag, h[j].finishTag), cmp.Compare(h[i].sequence, h[j].sequence)) < 0
}

func (h waiterHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *waiterHeap) Push(element any) {
	element.(*waiter).heapIndex = len(*h)
	*h = append(*h, element.(*waiter))
}

func (h *waiterHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h, last.heapIndex = (*h)[:len(*h)-1], -1
	return last
}

// keyCounts holds positive counts.
type keyCounts map[uint64]int

// addCount returns the new count.
func (k keyCounts) addCount(key uint64, delta int) int {
	k[key] += delta
	if k[key] == 0 {
		delete(k, key)
	}
	return k[key]
}
