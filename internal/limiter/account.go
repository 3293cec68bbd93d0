package limiter

import (
	"cmp"
	"context"
	"time"

	"gitfleet/internal/support/scheduler"
)

// account is the recent cost of a repository or of a fork family. Each cheap request earns a quantum
// of credit and costly work uses it up, so the occasional clone or cold start among many small operations is
// interactive, however many operations there are.
type account struct {
	// balance is negative for a deficit. reserved is the part of that for which requests wait in the bucket.
	balance, reserved time.Duration
	// longCallDebt is the cost of a repository's long calls that its credit did not cover. It delays no cheap request.
	longCallDebt time.Duration
	// allowance is the unused part of the repository's Allowance. hasAllowance is also set while a push waits for one.
	allowance    time.Duration
	hasAllowance bool
	// withinShareAt is when the repository's cheap requests so far, or the credit that the family has spent, fit in their share.
	withinShareAt time.Duration
	// busyUntil is withinShareAt for maxRepositoryShare of one CPU.
	busyUntil time.Duration
	// elasticAt is when the account last had elastic work.
	elasticAt time.Duration
	// requests and loadSpikeAt describe a family to detectLoadSpike.
	requests    activity
	loadSpikeAt time.Duration
	// isPrepaid is set if the repository's last request in a load spike has waited for the next one too.
	isPrepaid bool
	// waiters are the requests that have reserved a part of the family's deficit, or that exceed the repository's share.
	waiters waiterGroup
	// hasShareTimer belongs to startShareTimer.
	hasShareTimer bool
	// recentCredit was last updated at creditedAt.
	recentCredit, creditedAt time.Duration
	// pushCount counts the repository's running interactive pushes.
	pushCount int
	// backlogKey is the key under which pushBacklog counts the repository, or zero.
	backlogKey scheduler.Key
}

func (a *account) addBalance(amount time.Duration) {
	a.balance = min(max(a.balance+amount, -maxBalance-a.reserved), maxBalance)
}

// getDeficit returns the part of a negative balance for which no request waits yet.
func (a *account) getDeficit() time.Duration { return max(-a.balance-a.reserved, 0) }

// getRecentCredit returns about what the family has earned during the last sustainedLoadWindow.
func (a *account) getRecentCredit(now time.Duration) time.Duration {
	return scaleDuration(a.recentCredit, max(1-(now-a.creditedAt).Seconds()/sustainedLoadWindow.Seconds(), 0))
}

func (a *account) reserveDeficit(limit time.Duration) time.Duration {
	amount := min(a.getDeficit(), limit)
	a.reserved += amount
	return amount
}

// endReservation covers amount, except for up to unpaid.
func (a *account) endReservation(amount, unpaid time.Duration) {
	a.reserved -= amount
	a.addBalance(max(amount-unpaid, 0))
}

// getLongCallCredit returns the credit of a repository that its earlier long calls have not used.
func (a *account) getLongCallCredit() time.Duration { return a.balance - a.longCallDebt }

// accountTable forgets an account after one to two times maxWait without use.
type accountTable struct {
	current, previous map[uint64]*account
	rotatedAt         time.Duration
}

func (t *accountTable) rotate(now time.Duration) {
	if now-t.rotatedAt >= maxWait {
		t.current, t.previous, t.rotatedAt = map[uint64]*account{}, t.current, now
	}
}

func (t *accountTable) getAccount(id uint64) *account {
	found := t.current[id]
	if found == nil {
		found = t.previous[id]
		if found == nil {
			found = new(account)
		}
		t.current[id] = found
	}
	return found
}

func getFamilyID(key scheduler.Key) uint64 { return cmp.Or(key.Family, key.Repository) }

func (t *accountTable) getAccounts(key scheduler.Key) (repository, family *account) {
	// The id of a family is that of its oldest repository.
	return t.getAccount(key.Repository), t.getAccount(^getFamilyID(key))
}

// AdmitRequest charges work whose cost is known in advance. It waits if that makes the work
// elastic, or if earlier work has left both the repository and its family with a deficit.
func (l *Limiter) AdmitRequest(ctx context.Context, key scheduler.Key, cost time.Duration) error {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	if !IsWithinQuantum(cost) {
		return l.admitElasticRequest(ctx, key, cost, now)
	}
	repository, family := l.accounts.getAccounts(key)
	withinShareAt := max(repository.withinShareAt, now) + scaleDuration(cost, 1/l.getShare(key))
	switch {
	case min(repository.getDeficit(), family.getDeficit()) > quantum:
		return l.waitForDeficit(ctx, key, getOwnFlowKey(key), repository.getDeficit(), 0, now)
	case l.detectLoadSpike(key, family, now):
		family.elasticAt = now
		// Every second request waits for both. In one queue, all advertisements would otherwise precede all
		// pushes, which would then run at a rate that the controller has raised for the advertisements.
		repository.isPrepaid = !repository.isPrepaid
		if !repository.isPrepaid {
			return nil
		}
		return l.cpu.waitForTokens(ctx, key, 2*quantum, now)
	case withinShareAt > now+2*window:
		repository.elasticAt = now
		l.startShareTimer(key, repository)
		return l.cpu.waitWithTimeout(ctx, getExcessFlowKey(key), &repository.waiters, cost, now, maxExcessWait)
	}
	repository.withinShareAt = withinShareAt
	// Such a repository waits mostly for its own actor, so its latency says nothing about the node.
	if busyUntil := max(repository.busyUntil, now) + scaleDuration(cost, 1/maxRepositoryShare); busyUntil > now+2*window {
		repository.elasticAt = now
	} else {
		repository.busyUntil = busyUntil
	}
	repository.addBalance(quantum)
	family.recentCredit, family.creditedAt = family.getRecentCredit(now)+quantum, now
	family.addBalance(l.cpu.serveGroup(&family.waiters, quantum))
	return nil
}

// startShareTimer gives the waiters of repository the part of its share that new requests leave, until none is left.
// A burst would otherwise wait for the bucket, whose rate can be far below that unused share.
func (l *Limiter) startShareTimer(key scheduler.Key, repository *account) {
	if repository.hasShareTimer {
		return
	}
	repository.hasShareTimer = true
	time.AfterFunc(window/2, func() {
		now := l.lockAndAdvance()
		defer l.mutex.Unlock()
		if unused := now + window - max(repository.withinShareAt, now); unused > 0 {
			share := l.getShare(key)
			remaining := l.cpu.serveGroup(&repository.waiters, scaleDuration(unused, share))
			repository.withinShareAt = now + window - scaleDuration(remaining, 1/share)
		}
		if repository.hasShareTimer = false; len(repository.waiters) > 0 {
			l.startShareTimer(key, repository)
		}
	})
}

// getShare returns the CPUs up to which the cheap requests of key do not wait. Only an owner's keys have a family.
// The others, such as that of one caller's forks, have an account on every gateway, and cost the other nodes too.
func (l *Limiter) getShare(key scheduler.Key) float64 {
	if key.Family == 0 {
		return maxRepositoryShare
	}
	return maxRepositoryShare * float64(l.cpuCount)
}

// AdmitSharedRequest is AdmitRequest for a request that no repository pays for. A listing visits every shard, and its
// token earns no credit. So one at a time starts at once, and the next when the rate would have covered it.
func (l *Limiter) AdmitSharedRequest(ctx context.Context, key scheduler.Key, cost time.Duration) error {
	if !IsWithinQuantum(cost) && l.tryAdmitListing(key, cost) {
		return nil
	}
	return l.AdmitRequest(ctx, key, cost)
}

func (l *Limiter) tryAdmitListing(key scheduler.Key, cost time.Duration) bool {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	if repository, family := l.accounts.getAccounts(key); now < l.listingCoveredAt || !isInteractive(repository, family, now) {
		return false
	}
	l.listingCoveredAt = now + scaleDuration(cost, 1/l.cpu.rate)
	return true
}

// admitElasticRequest lets a family spend saved credit only at the rate of the bucket. Otherwise dozens of clones would start at once.
func (l *Limiter) admitElasticRequest(ctx context.Context, key scheduler.Key, cost, now time.Duration) error {
	repository, family := l.accounts.getAccounts(key)
	if family.balance >= cost {
		if len(family.waiters) > 0 {
			family.elasticAt = now
		}
		if len(family.waiters) > 0 || family.withinShareAt > now+2*window {
			return l.cpu.waitInGroup(ctx, key, &family.waiters, cost, now)
		}
		family.withinShareAt = max(family.withinShareAt, now) + scaleDuration(cost, 1/l.cpu.rate)
	}
	repository.addBalance(-cost)
	family.addBalance(-cost)
	if repository.balance >= 0 {
		return nil
	}
	return l.waitForDeficit(ctx, key, key, maxBalance, cost, now)
}

// getOwnFlowKey keeps the cheap requests of a repository from waiting behind the heavy work of its family.
func getOwnFlowKey(key scheduler.Key) scheduler.Key {
	return scheduler.Key{Namespace: key.Namespace, Repository: ^key.Repository}
}

// longCallCost is charged before a call of unknown and high cost, so that a flood of first calls does not start at once.
const longCallCost = maxAddedDelay / 2

// AdmitLongCall precedes such a call. It waits while the family of key has a deficit, unless the repository has
// credit of its own. Otherwise one costly push to a parent would wait for the clones of all its forks.
func (l *Limiter) AdmitLongCall(ctx context.Context, key scheduler.Key) error {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	return l.admitLongCall(ctx, key, now)
}

// TryAdmitLongCall is AdmitLongCall for a caller that holds a worker, and must not wait. A refusal charges nothing.
func (l *Limiter) TryAdmitLongCall(key scheduler.Key) bool {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	l.pushes.removeRepository(repository)
	l.cpu.serveWaiters(now)
	if repository.getLongCallCredit() < longCallCost && min(longCallCost-family.balance-family.reserved, maxBalance) > l.cpu.tokens {
		family.elasticAt = now
		return false
	}
	return l.admitLongCall(context.Background(), key, now) == nil
}

func (l *Limiter) admitLongCall(ctx context.Context, key scheduler.Key, now time.Duration) error {
	repository, family := l.accounts.getAccounts(key)
	l.pushes.removeRepository(repository)
	family.addBalance(-longCallCost)
	if repository.getLongCallCredit() >= longCallCost {
		repository.balance, repository.longCallDebt = repository.getLongCallCredit()-longCallCost, 0
		return nil
	}
	err := l.waitForDeficit(ctx, key, key, maxBalance, longCallCost, now)
	if err == nil {
		repository.longCallDebt = 0 // The family has covered it.
	}
	return err
}

// WithdrawRequestCredit takes back the credit of a request that has turned out to need a long call. It precedes
// every wait for that call. Otherwise the requests that are abandoned while they wait would pay for the others.
func (l *Limiter) WithdrawRequestCredit(key scheduler.Key) {
	l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	repository.addBalance(-min(quantum, max(repository.balance, 0)))
	family.addBalance(-quantum)
}

// ChargeLongCall follows a call that AdmitLongCall has admitted. It delays the next costly work of the
// family, and not the cheap requests of the repository.
func (l *Limiter) ChargeLongCall(key scheduler.Key, cost time.Duration) {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	paid := min(cost, max(repository.balance, 0))
	repository.addBalance(-paid)
	unpaid := cost - paid - l.chargeFamily(family, cost, now)
	repository.longCallDebt = min(repository.longCallDebt+max(unpaid, 0), maxBalance-longCallCost)
}

// TryAdmitCostlyCall reports whether a running call that cannot wait may become costly. Repeating it
// in an exclusive worker costs more, so a refusal would keep a family with many cheap requests in its deficit.
func (l *Limiter) TryAdmitCostlyCall(key scheduler.Key) bool {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	if repository.allowance > 0 {
		return true
	}
	if max(family.balance+family.getRecentCredit(now), repository.getLongCallCredit()) >= longCallCost {
		family.addBalance(-quantum)
		return true
	}
	return now >= l.uncoveredUntil && l.cpu.takeSpareTokens(quantum, now) == quantum
}

// waitForDeficit waits in the flow of flowKey until the bucket, or the credit that the family of key
// earns meanwhile, has covered up to limit of the family's deficit. After a failure the deficit
// remains, except for ownCost, which the caller has charged for work that it will not do.
func (l *Limiter) waitForDeficit(ctx context.Context, key, flowKey scheduler.Key, limit, ownCost, now time.Duration) error {
	repository, family := l.accounts.getAccounts(key)
	if family.getDeficit() == 0 {
		return nil
	}
	family.elasticAt = now
	familyDeficit, repositoryDeficit := family.reserveDeficit(limit), repository.reserveDeficit(limit)
	remaining, err := l.cpu.waitForCost(ctx, flowKey, &family.waiters, familyDeficit, now)
	family.endReservation(familyDeficit, max(remaining-ownCost, 0))
	repository.endReservation(repositoryDeficit, max(remaining-ownCost, 0))
	return err
}

// ChargeWork charges work that has been done. It does not wait, but later requests of key may.
func (l *Limiter) ChargeWork(key scheduler.Key, cost time.Duration) {
	if IsWithinQuantum(cost) {
		return
	}
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	if cost = repository.spendAllowance(cost); cost == 0 {
		return
	}
	repository.addBalance(-cost)
	repository.addBalance(min(l.chargeFamily(family, cost, now), max(-repository.balance, 0)))
	uncoveredTime := scaleDuration(min(cost, family.getDeficit()), 1/l.cpu.rate)
	l.uncoveredUntil = min(max(l.uncoveredUntil, now)+uncoveredTime, now+sustainedLoadWindow)
}

// chargeFamily returns the part of the resulting deficit that spare tokens have covered.
func (l *Limiter) chargeFamily(family *account, cost, now time.Duration) (covered time.Duration) {
	family.addBalance(-cost)
	deficit := family.getDeficit()
	if deficit == 0 {
		return 0
	}
	family.elasticAt = now
	covered = l.cpu.takeSpareTokens(deficit, now)
	family.addBalance(covered)
	return covered
}

// IsWithinQuantum reports whether ChargeWork ignores cost.
func IsWithinQuantum(cost time.Duration) bool { return cost <= quantum }

// IsInteractive is false if the repository or the family of key has lately had elastic work. The
// latency of its requests is then no reason to slow that work down.
func (l *Limiter) IsInteractive(key scheduler.Key) bool {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	return isInteractive(repository, family, now)
}

func isInteractive(repository, family *account, now time.Duration) bool {
	return now-max(repository.elasticAt, family.elasticAt) > sustainedLoadWindow && family.reserved == 0
}

// WaitForCPU precedes a step of work that is always elastic, such as that of a background task.
func (l *Limiter) WaitForCPU(ctx context.Context, key scheduler.Key, cost time.Duration) error {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	return l.cpu.waitForTokens(ctx, key, cost, now)
}

// WaitForDisk precedes a write of byteCount bytes of a large file. It also charges receiving them.
func (l *Limiter) WaitForDisk(ctx context.Context, key scheduler.Key, byteCount int64) error {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	return l.disk.waitForTokens(ctx, key, EstimateWriteCost(byteCount), now)
}
