package limiter

import (
	"context"
	"time"

	"gitfleet/internal/support/scheduler"
)

// commandCost is that of the requests of one Git command, between which a client does not pause.
const commandCost = 4 * RequestCost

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

// clientTable holds the accounts of a gateway, and counts its requests.
type clientTable struct {
	// accounts is a direct-mapped cache, indexed by the hash of a repository's name.
	accounts     [1 << 15]clientAccount
	requestCount int
	familyCounts keyCounts
}

func (t *clientTable) addRequests(family uint64, delta int) {
	t.requestCount += delta
	t.familyCounts.addCount(family, delta)
}

func (t *clientTable) getAccount(name uint64, now time.Duration) *clientAccount {
	account := &t.accounts[name%uint64(len(t.accounts))]
	if account.name != name {
		*account = clientAccount{name: name, credit: commandCost, idleAt: now}
	}
	return account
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
// clients do not pause while others need this node. The caller ends the request, also after an error.
func (l *Limiter) BeginClientRequest(ctx context.Context, key scheduler.Key) (ClientRequest, error) {
	now := l.lock()
	defer l.mutex.Unlock()
	account := l.clients.getAccount(key.Repository, now)
	request := ClientRequest{SlotKey: key, limiter: l, family: account.family}
	l.clients.addRequests(account.family, 1)
	// Each repository has a share, but the forks of a family that has most of a backlog have one together.
	if count := l.clients.familyCounts[account.family]; 2*count > l.clients.requestCount && count > int(l.getMinSlots()) {
		request.SlotKey.Family = account.family
	}
	if account.runningCount == 0 {
		account.credit = min(account.credit+scaleDuration(now-account.idleAt, maxRepositoryShare), 2*commandCost)
	}
	account.runningCount++
	if account.credit >= RequestCost {
		account.credit -= RequestCost
		return request, nil
	}
	account.elasticAt = now
	if !l.controller.reads.isFrequent {
		return request, nil
	}
	// All such repositories of a namespace have one share.
	return request, l.cpu.waitForTokens(ctx, scheduler.Key{Namespace: key.Namespace}, RequestCost, now)
}

// End reports that the cluster has finished its work on the request. It is idempotent.
func (r *ClientRequest) End() {
	l := r.limiter
	if l == nil {
		return
	}
	r.limiter = nil
	now := l.lock()
	defer l.mutex.Unlock()
	l.clients.addRequests(r.family, -1)
	account := l.clients.getAccount(r.SlotKey.Repository, now)
	account.runningCount, account.idleAt = max(account.runningCount-1, 0), now
}

// RecordAdvertisement reports the latency with which an owner answered this gateway's first request of a
// Git command for the repository name, and what that owner knows about the repository.
func (l *Limiter) RecordAdvertisement(name string, latency time.Duration, family uint64, isElastic bool) {
	key := scheduler.NewKey(name)
	now := l.lock()
	defer l.mutex.Unlock()
	account := l.clients.getAccount(key.Repository, now)
	account.family = family
	if !isElastic && now-account.elasticAt > horizon {
		l.controller.reads.addSample(latency, now)
	}
}

// findKey returns scheduler.NewKey(name) with the family of the repository, if that is known.
func (l *Limiter) findKey(name string) scheduler.Key {
	key := scheduler.NewKey(name)
	now := l.lock()
	defer l.mutex.Unlock()
	key.Family = l.clients.getAccount(key.Repository, now).family
	return key
}
