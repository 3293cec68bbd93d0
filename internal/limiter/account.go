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
	// withinShareAt is when the repository's cheap requests so far fit in maxRepositoryShare.
	withinShareAt time.Duration
	// elasticAt is when the account last had elastic work.
	elasticAt time.Duration
	// requests and loadSpikeAt describe a family to detectLoadSpike.
	requests    activity
	loadSpikeAt time.Duration
	// pushCount counts the repository's running interactive pushes.
	pushCount int
	// backlogKey is the key under which pushBacklog counts the repository, or zero.
	backlogKey scheduler.Key
}

func (a *account) addBalance(amount time.Duration) {
	a.balance = min(max(a.balance+amount, -maxBalance-a.reserved), maxBalance)
}

// reserveDeficit returns up to limit of the deficit for which no request waits yet.
func (a *account) reserveDeficit(limit time.Duration) time.Duration {
	amount := min(max(-a.balance-a.reserved, 0), limit)
	a.reserved += amount
	return amount
}

// endReservation also clears the deficit of a request that was refused or canceled, whose own work is not done.
func (a *account) endReservation(amount time.Duration) {
	a.reserved -= amount
	a.addBalance(amount)
}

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
	repository, family := l.accounts.getAccounts(key)
	withinShareAt := max(repository.withinShareAt, now) + scaleDuration(cost, 1/maxRepositoryShare)
	switch {
	case !IsCheap(cost):
		repository.addBalance(-cost)
		family.addBalance(-cost)
		if repository.balance >= 0 {
			return nil
		}
		return l.waitForFamilyDeficit(ctx, key, now)
	case repository.balance < 0 && family.balance < 0:
		family.elasticAt = now
		repositoryDeficit := repository.reserveDeficit(maxBalance)
		familyDeficit := family.reserveDeficit(repositoryDeficit)
		err := l.cpu.waitForTokens(ctx, getOwnFlowKey(key), repositoryDeficit, now)
		repository.endReservation(repositoryDeficit)
		family.endReservation(familyDeficit)
		return err
	case l.detectLoadSpike(key, family, now):
		family.elasticAt = now
		return l.cpu.waitForTokens(ctx, key, quantum, now)
	case withinShareAt > now+2*window:
		repository.elasticAt = now
		return l.cpu.waitForTokens(ctx, getOwnFlowKey(key), cost, now)
	}
	repository.withinShareAt = withinShareAt
	repository.addBalance(quantum)
	family.addBalance(quantum)
	return nil
}

// getOwnFlowKey keeps the cheap requests of a repository from waiting behind the heavy work of its family.
func getOwnFlowKey(key scheduler.Key) scheduler.Key {
	return scheduler.Key{Namespace: key.Namespace, Repository: ^key.Repository}
}

// longCallCost is charged before a call of unknown and high cost, so that a flood of first calls does not start at once.
const longCallCost = maxAddedDelay / 2

// AdmitLongCall precedes such a call. It waits while the family of key has a deficit.
func (l *Limiter) AdmitLongCall(ctx context.Context, key scheduler.Key) error {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	l.pushes.removeRepository(repository)
	family.addBalance(-longCallCost)
	return l.waitForFamilyDeficit(ctx, key, now)
}

// TryAdmitCostlyCall reports whether a running call that cannot wait may become costly.
func (l *Limiter) TryAdmitCostlyCall(key scheduler.Key) bool {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	_, family := l.accounts.getAccounts(key)
	if family.balance >= longCallCost {
		family.addBalance(-quantum)
		return true
	}
	return l.cpu.takeSpareTokens(quantum, now) == quantum
}

func (l *Limiter) waitForFamilyDeficit(ctx context.Context, key scheduler.Key, now time.Duration) error {
	repository, family := l.accounts.getAccounts(key)
	if family.balance >= 0 {
		return nil
	}
	family.elasticAt = now
	repositoryDeficit, familyDeficit := repository.reserveDeficit(maxBalance), family.reserveDeficit(maxBalance)
	err := l.cpu.waitForTokens(ctx, key, familyDeficit, now)
	repository.endReservation(repositoryDeficit)
	family.endReservation(familyDeficit)
	return err
}

// ChargeWork charges work that has been done. It does not wait, but later requests of key may.
func (l *Limiter) ChargeWork(key scheduler.Key, cost time.Duration) {
	if IsCheap(cost) {
		return
	}
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	repository.addBalance(-cost)
	family.addBalance(-cost)
	if deficit := -family.balance - family.reserved; deficit > 0 {
		family.elasticAt = now
		paid := l.cpu.takeSpareTokens(deficit, now)
		repository.addBalance(min(paid, max(-repository.balance, 0)))
		family.addBalance(paid)
	}
}

// IsCheap reports whether ChargeWork ignores cost.
func IsCheap(cost time.Duration) bool { return cost <= quantum }

// IsInteractive is false if the repository or the family of key has lately had elastic work. The
// latency of its requests is then no reason to slow that work down.
func (l *Limiter) IsInteractive(key scheduler.Key) bool {
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	return isInteractive(repository, family, now)
}

func isInteractive(repository, family *account, now time.Duration) bool {
	return now-max(repository.elasticAt, family.elasticAt) > horizon && family.reserved == 0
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
	return l.disk.waitForTokens(ctx, key, 2*EstimateStreamCost(byteCount), now)
}
