package limiter

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/threads"
)

// commandCost is that of the requests of one Git command, between which a client does not pause.
const commandCost = 4 * RequestCost

// One pause earns at most maxPauseCredit, so idle repositories save no burst. Many pauses add up to maxClientCredit,
// with which a client that has a schedule makes up for a stall of seconds.
const (
	maxPauseCredit  = 2 * commandCost
	maxClientCredit = 100 * commandCost
)

// loopingFamily gives all repositories of a namespace whose clients do not pause the share of one family.
const loopingFamily = ^uint64(0)

// clientAccount is what a gateway knows about the clients of one repository.
//
// Hundreds of repositories whose clients repeat a cheap request in a loop saturate a node, although
// each of them costs less than a popular repository does. So these accounts earn maxRepositoryShare
// of a CPU only while no request runs. A delay of the server does not shorten a client's pauses.
type clientAccount struct {
	name, family uint64
	runningCount int
	// credit was last updated at idleAt, which is when runningCount became 0.
	credit, idleAt time.Duration
	elasticAt      time.Duration
}

// clientTable holds the accounts of a gateway, and counts its requests. It does not need Limiter.mutex.
type clientTable struct {
	// entries is a direct-mapped cache, indexed by the hash of a repository's name.
	entries      [1 << 15]clientEntry
	requestCount atomic.Int32
	// familyCounts is indexed by the hash of a family.
	familyCounts [1 << 12]atomic.Int32
	// Requests of one call, such as Git's, have their own limit, so that a burst of LFS or REST requests leaves them their credit.
	singleCallLimit, multipleCallLimit newAccountLimit
}

// newAccountLimit bounds the accounts that start with credit, or hundreds of clients that start together would each run a command at once.
type newAccountLimit struct {
	// count is that of the accounts that were opened in this window. The first maxCount start with credit.
	count, maxCount atomic.Int64
	// Limiter.mutex guards averageCount, and postponedCount, by which recent windows have stayed below it.
	averageCount, postponedCount float64
}

type clientEntry struct {
	mutex sync.Mutex
	clientAccount
}

func (t *clientTable) addRequests(family uint64, delta int32) (familyCount, totalCount int32) {
	return t.familyCounts[family%uint64(len(t.familyCounts))].Add(delta), t.requestCount.Add(delta)
}

// lockAccount returns the entry of name with its mutex held.
func (t *clientTable) lockAccount(name uint64, now time.Duration) *clientEntry {
	return t.lockOrOpenAccount(name, &t.singleCallLimit, now)
}

func (t *clientTable) lockOrOpenAccount(name uint64, limit *newAccountLimit, now time.Duration) *clientEntry {
	entry := &t.entries[name%uint64(len(t.entries))]
	entry.mutex.Lock()
	if entry.name != name {
		entry.clientAccount = clientAccount{name: name, idleAt: now}
		if limit.count.Add(1) <= limit.maxCount.Load() {
			entry.credit = commandCost
		}
	}
	return entry
}

// endWindow makes each limit follow the usual number of new accounts, because to one of many gateways most repositories are new.
// The requests that a stall has postponed arrive together, and keep their credit.
func (t *clientTable) endWindow(elapsed time.Duration, cpuCount int64) {
	for _, limit := range [...]*newAccountLimit{&t.singleCallLimit, &t.multipleCallLimit} {
		windowCount, weight := elapsed.Seconds()/window.Seconds(), min(elapsed.Seconds()/sustainedLoadWindow.Seconds(), 1)
		excessCount := float64(limit.count.Swap(0)) - limit.averageCount*windowCount
		limit.averageCount += excessCount / windowCount * weight
		if limit.postponedCount = max(limit.postponedCount*(1-weight)-excessCount, 0); elapsed > sustainedLoadWindow {
			limit.postponedCount = 0
		}
		limit.maxCount.Store(int64(2*limit.averageCount+limit.postponedCount) + cpuCount*int64(scaleDuration(window, maxRepositoryShare)/commandCost))
	}
}

// chargeRequest counts a running request for the repository name. family is 0 if it is unknown.
func (t *clientTable) chargeRequest(name uint64, cost, now time.Duration) (family uint64, hasCredit bool) {
	limit := &t.singleCallLimit
	if cost > RequestCost {
		limit = &t.multipleCallLimit
	}
	account := t.lockOrOpenAccount(name, limit, now)
	defer account.mutex.Unlock()
	if account.runningCount == 0 {
		account.credit = min(account.credit+min(scaleDuration(max(now-account.idleAt, 0), maxRepositoryShare), maxPauseCredit), maxClientCredit)
	}
	account.runningCount++
	if account.credit < RequestCost {
		account.elasticAt = now
		return account.family, false
	}
	account.credit = max(account.credit-cost, 0)
	return account.family, true
}

// ClientRequest is a request for a repository on which a gateway is working. The zero value is none.
type ClientRequest struct {
	// SlotKey is the share of the request in the gateway's slots.
	SlotKey scheduler.Key

	limiter *Limiter
	// family is 0 if it is unknown.
	family uint64
}

// BeginClientRequest charges a gateway's request for the repository of key. It waits if the repository's
// clients do not pause while others need this node, for the cost of callCount calls to owners. The caller
// ends the request, also after an error.
func (l *Limiter) BeginClientRequest(ctx context.Context, key scheduler.Key, callCount int) (ClientRequest, error) {
	cost := time.Duration(callCount) * RequestCost
	family, hasCredit := l.clients.chargeRequest(key.Repository, cost, l.advanceController())
	request := ClientRequest{SlotKey: key, limiter: l, family: family}
	// Each repository has a share, but the forks of a family that has most of a backlog have one together.
	familyCount, totalCount := l.clients.addRequests(family, 1)
	if 2*familyCount > totalCount && int64(familyCount) > l.getMinSlots() {
		request.SlotKey.Family = family
	}
	if hasCredit {
		return request, nil
	}
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	if !l.controller.reads.isFrequent {
		return request, nil
	}
	key.Family = loopingFamily
	return request, l.cpu.waitWithTimeout(ctx, key, nil, cost, now, MaxGatewayWait)
}

// End reports that the cluster has finished its work on the request. It is idempotent.
func (r *ClientRequest) End() {
	l := r.limiter
	if l == nil {
		return
	}
	r.limiter = nil
	l.clients.addRequests(r.family, -1)
	now := time.Since(l.epoch)
	account := l.clients.lockAccount(r.SlotKey.Repository, now)
	defer account.mutex.Unlock()
	account.runningCount, account.idleAt = max(account.runningCount-1, 0), now
}

// RecordAdvertisement reports the latency with which an owner answered this gateway's first request of a
// Git command for the repository name, and what that owner knows about the repository.
func (l *Limiter) RecordAdvertisement(name string, latency time.Duration, family uint64, isElastic bool) {
	now := time.Since(l.epoch)
	account := l.clients.lockAccount(scheduler.NewKey(name).Repository, now)
	account.family = family
	isElastic = isElastic || now-account.elasticAt <= sustainedLoadWindow
	account.mutex.Unlock()
	if isElastic {
		return
	}
	now = l.lockAndAdvance()
	defer l.mutex.Unlock()
	l.controller.reads.addSample(latency, now)
}

// RecordFamily reports the family of the repository name, for a request that no advertisement precedes.
func (l *Limiter) RecordFamily(name string, family uint64) {
	account := l.clients.lockAccount(scheduler.NewKey(name).Repository, time.Since(l.epoch))
	defer account.mutex.Unlock()
	account.family = family
}

// AdmitBody precedes a gateway's work on byteCount bytes of a request for the repository of key. Receiving and
// relaying them takes half of the cost of a message, and is over when the owner could first delay the request.
func (l *Limiter) AdmitBody(ctx context.Context, key scheduler.Key, byteCount int64) error {
	cost := EstimateMessageCost(int(byteCount)) / 2
	if IsWithinQuantum(cost) {
		return nil
	}
	defer threads.RequestAll()
	return l.AdmitRequest(ctx, l.addFamily(key), cost)
}

// addFamily returns a result of scheduler.NewKey with the family of its repository, if that is known.
func (l *Limiter) addFamily(key scheduler.Key) scheduler.Key {
	account := l.clients.lockAccount(key.Repository, time.Since(l.epoch))
	defer account.mutex.Unlock()
	key.Family = account.family
	return key
}
