package limiter

import (
	"context"
	"time"

	"gitfleet/internal/support/scheduler"
)

// Allowance is CPU time that a push of many small objects has paid in advance. The zero value is none.
//
// Such a push costs less than pushing its commits one by one, but earns the credit of one request. So a family that
// receives little else has no credit for it, and would get only the minimum rate of elastic work. These pushes
// therefore have a bucket of their own, with maxAllowanceShare added to that rate. See journal/bugs/multi-commit-pushes-wait.md.
type Allowance struct {
	limiter    *Limiter
	repository *account
	// family is nil unless its credit has paid.
	family *account
}

// AdmitPush is AdmitRequest for a push of messageBytes whose pack has objectCount objects. The caller ends the result.
func (l *Limiter) AdmitPush(ctx context.Context, key scheduler.Key, messageBytes int, objectCount uint32) (Allowance, error) {
	messageCost, objectsCost := EstimateMessageCost(messageBytes), min(time.Duration(objectCount)*maxObjectCost, maxAllowance)
	if IsWithinQuantum(objectsCost/4) || objectsCost < messageCost {
		return Allowance{}, l.AdmitRequest(ctx, key, RequestCost+messageCost)
	}
	if err := l.AdmitRequest(ctx, key, RequestCost); err != nil {
		return Allowance{}, err
	}
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	repository, family := l.accounts.getAccounts(key)
	if repository.hasAllowance { // The concurrent pushes of a repository share their calls.
		if IsWithinQuantum(RequestCost + messageCost) {
			return Allowance{}, nil
		}
		return Allowance{}, l.admitElasticRequest(ctx, key, messageCost, now)
	}
	repository.hasAllowance = true
	granted, cost := Allowance{limiter: l, repository: repository}, messageCost+objectsCost
	if family.balance >= cost {
		family.addBalance(-cost)
		granted.family = family
	} else if err := l.waitForAllowance(ctx, key, family, cost, now); err != nil {
		repository.hasAllowance = false
		return Allowance{}, err
	}
	repository.allowance = objectsCost
	return granted, nil
}

func (l *Limiter) waitForAllowance(ctx context.Context, key scheduler.Key, family *account, cost, now time.Duration) error {
	family.addBalance(-min(quantum, max(family.balance, 0))) // A push that the bucket pays for earns no credit.
	if cost -= l.allowances.takeSpareTokens(cost, now); cost == 0 {
		return nil
	}
	family.elasticAt = now
	return l.allowances.waitForTokens(ctx, key, cost, now)
}

// End refunds what the push has not used.
func (a Allowance) End() {
	l := a.limiter
	if l == nil {
		return
	}
	now := l.lockAndAdvance()
	defer l.mutex.Unlock()
	if a.family != nil {
		a.family.addBalance(l.cpu.serveGroup(&a.family.waiters, a.repository.allowance))
	} else {
		l.allowances.refundTokens(a.repository.allowance, now)
	}
	a.repository.allowance, a.repository.hasAllowance = 0, false
}

// spendAllowance returns the part of cost that the allowance of the repository does not cover.
func (a *account) spendAllowance(cost time.Duration) time.Duration {
	spent := min(cost, a.allowance)
	a.allowance -= spent
	return cost - spent
}

func (l *Limiter) getAllowanceRate() float64 { return maxAllowanceShare * float64(l.cpuCount) }
