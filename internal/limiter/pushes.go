package limiter

import (
	"time"

	"gitfleet/internal/support/scheduler"
)

// pushBacklog detects that an owner receives more pushes than its workers and disks can commit. A
// gateway cannot, because those are a minority of its requests. It counts repositories that have a
// running interactive push, so neither one busy repository nor elastic work causes a refusal.
type pushBacklog struct {
	standingQueue
	repositoryCount               int
	namespaceCounts, familyCounts keyCounts
}

func (b *pushBacklog) addRepository(repository *account, key scheduler.Key) {
	if repository.backlogKey == (scheduler.Key{}) {
		repository.backlogKey = key
		b.addCounts(key, 1)
	}
}

func (b *pushBacklog) removeRepository(repository *account) {
	if repository.backlogKey != (scheduler.Key{}) {
		b.addCounts(repository.backlogKey, -1)
		repository.backlogKey = scheduler.Key{}
	}
}

func (b *pushBacklog) addCounts(key scheduler.Key, delta int) {
	b.repositoryCount += delta
	b.namespaceCounts.addCount(key.Namespace, delta)
	b.familyCounts.addCount(getFamilyID(key), delta)
}

func (b *pushBacklog) endWindow(now time.Duration, maxCount int) {
	b.recordLength(now, b.repositoryCount < maxCount)
}

func (l *Limiter) getMaxPushes() int { return int(4 * l.getMinSlots()) }

// Push is a small push that an owner is committing.
type Push struct {
	limiter *Limiter
	key     scheduler.Key
	// repository is nil unless the push is interactive.
	repository *account
	start      time.Duration
}

// BeginPush follows AdmitRequest. The caller calls End.
func (l *Limiter) BeginPush(key scheduler.Key) Push {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	if !isInteractive(repository, family, now) {
		return Push{}
	}
	repository.pushCount++
	l.pushes.addRepository(repository, key)
	return Push{limiter: l, key: key, repository: repository, start: now}
}

// End reports the latency of the push to the controller, unless the push has turned out to be elastic.
func (p Push) End() {
	if p.repository == nil {
		return
	}
	l := p.limiter
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	p.repository.pushCount--
	if p.repository.pushCount == 0 {
		l.pushes.removeRepository(p.repository)
	}
	if _, family := l.accounts.getAccounts(p.key); isInteractive(p.repository, family, now) {
		l.controller.pushes.addSample(now-p.start, now)
	}
}

// AdmitAtOwner reports whether a new operation on a repository of this owner should start. While
// pushes have a standing queue, it refuses the namespaces with an equal share of that or more. If
// one family has most of the queue, it refuses only that family.
func (l *Limiter) AdmitAtOwner(key scheduler.Key) bool {
	if !l.pushes.isStanding.Load() {
		return true
	}
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	b, maxCount := &l.pushes, l.getMaxPushes()
	if !b.isStanding.Load() || b.repositoryCount < maxCount || b.namespaceCounts[key.Namespace]*len(b.namespaceCounts) < maxCount {
		return true
	}
	if hasLargeFamily := 2*len(b.familyCounts) < maxCount; hasLargeFamily && b.familyCounts[getFamilyID(key)]*len(b.familyCounts) < maxCount {
		return true
	}
	b.refusedAt = now
	ownerRefusals.Inc()
	return false
}
