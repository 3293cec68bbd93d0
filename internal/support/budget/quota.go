// Package budget divides the memory and the CPU of a shared worker among its calls.
//
// Each call has an Account, and charges memory to it before allocating. A short call runs on the
// worker's main thread; a few long ones get a thread each. Nothing waits for memory, so nothing
// can deadlock on it: a charge that does not fit fails the call with status.NeedsExclusive, and
// the node repeats the call in a worker with a cgroup of its own.
package budget

import (
	"context"
	"sync"
	"time"

	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

// maxByteCost is several times the usual CPU time for a byte of work or of memory.
const maxByteCost = 10 * time.Nanosecond

var (
	// ErrOverLimit refuses a call that no shared worker can run.
	ErrOverLimit = status.Errorf(status.NeedsExclusive, "the call exceeds the limits of a shared worker")
	errExhausted = status.Errorf(status.NeedsExclusive, "other calls occupy the budgets of the shared worker")
)

// Pool holds the budgets of the calls of one shared worker. It is safe for concurrent use.
type Pool struct {
	// AdmitCostlyCall, if set, decides whether a call with a Key may exceed cheapWorkBytes or become long,
	// and decides again whenever its work has doubled.
	AdmitCostlyCall func(*Account) error
	addLongCalls    func(delta int)

	mutex                 sync.Mutex
	shortBytes, longBytes int64
	longCallCount         int
}

// NewPool returns an unused pool. A call runs addLongCalls(1) when it becomes long, which may
// block, and addLongCalls(-1) at its end.
func NewPool(addLongCalls func(delta int)) *Pool {
	return &Pool{addLongCalls: addLongCalls}
}

// Account is the context of one call and the record of what it uses. It is safe for concurrent
// use. An account that is nil or closed, or whose pool is nil, has no limit.
type Account struct {
	context.Context
	// Key names the repository that the call works for, once that is known.
	Key scheduler.Key
	// StartCPUTime is the CPU time of the process at the start of the call.
	StartCPUTime time.Duration
	pool         *Pool

	// pool.mutex guards these fields.
	memoryBytes, peakBytes, workBytes int64
	admittedWorkBytes                 int64
	takenCost                         time.Duration
	isLong, isClosed                  bool
	refusal                           error
}

type contextKey struct{}

// OpenAccount starts a call. p may be nil.
func (p *Pool) OpenAccount(ctx context.Context) *Account { return &Account{Context: ctx, pool: p} }

// FromContext returns the account that ctx derives from, or nil.
func FromContext(ctx context.Context) *Account {
	account, _ := ctx.Value(contextKey{}).(*Account)
	return account
}

// Value implements context.Context.
func (a *Account) Value(key any) any {
	if key == (contextKey{}) {
		return a
	}
	return a.Context.Value(key)
}

// IsLimited reports whether the call runs in a shared worker.
func (a *Account) IsLimited() bool { return a != nil && a.pool != nil }

// Charge reserves size bytes until Uncharge or Close. After a refusal, every later charge fails.
func (a *Account) Charge(size int64) error { return a.addUsage(size, 0) }

// Uncharge returns size charged bytes that are no longer reachable.
func (a *Account) Uncharge(size int64) { _ = a.addUsage(-size, 0) }

// Spend accounts for work that takes about as long as inflating and hashing workBytes.
func (a *Account) Spend(workBytes int64) error { return a.addUsage(0, workBytes) }

// SpendOnDeflate accounts for the compression of size bytes.
func (a *Account) SpendOnDeflate(size int64) error {
	const deflateSlowdown = 4
	return a.Spend(deflateSlowdown * size)
}

func (a *Account) addUsage(memoryBytes, workBytes int64) error {
	if !a.IsLimited() {
		return nil
	}
	a.requestAdmission(memoryBytes, workBytes)
	a.pool.mutex.Lock()
	wasLong := a.isLong
	if a.refusal == nil && !a.isClosed {
		a.refusal = a.setUsage(a.memoryBytes+memoryBytes, a.workBytes+workBytes)
	}
	becameLong, refusal := a.isLong != wasLong, a.refusal
	a.pool.mutex.Unlock()
	if becameLong {
		a.pool.addLongCalls(1)
	}
	return refusal
}

// requestAdmission calls Pool.AdmitCostlyCall if the given usage makes the call costly, or doubles its work.
func (a *Account) requestAdmission(memoryBytes, workBytes int64) {
	p := a.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isCostly := a.memoryBytes+memoryBytes > shortCallBytes || a.workBytes+workBytes > cheapWorkBytes
	isAdmitted := a.workBytes+workBytes < a.admittedWorkBytes
	// ErrOverLimit takes precedence, because it spares the repository's next calls this attempt.
	isOverLimit := a.memoryBytes+memoryBytes > LongCallsBytes
	if !isCostly || isAdmitted || isOverLimit || a.refusal != nil || a.isClosed || p.AdmitCostlyCall == nil || a.Key == (scheduler.Key{}) {
		return
	}
	a.admittedWorkBytes = 2 * max(a.workBytes+workBytes, cheapWorkBytes)
	p.mutex.Unlock()
	err := p.AdmitCostlyCall(a)
	p.mutex.Lock()
	if a.refusal == nil && !a.isClosed {
		a.refusal = err
	}
}

func (a *Account) setUsage(memoryBytes, workBytes int64) error {
	p, growth := a.pool, memoryBytes-a.memoryBytes
	switch {
	case memoryBytes > LongCallsBytes || workBytes > maxWorkBytes:
		return ErrOverLimit
	case a.isLong && p.longBytes+growth <= LongCallsBytes:
		p.longBytes += growth
	case a.isLong:
		return errExhausted
	case max(memoryBytes, workBytes) <= shortCallBytes && p.shortBytes+growth <= ShortCallsBytes:
		p.shortBytes += growth
	case p.longCallCount < maxLongCalls && p.longBytes+memoryBytes <= LongCallsBytes:
		p.shortBytes, p.longBytes = p.shortBytes-a.memoryBytes, p.longBytes+memoryBytes
		p.longCallCount++
		a.isLong = true
	default:
		return errExhausted
	}
	a.memoryBytes, a.peakBytes, a.workBytes = memoryBytes, max(a.peakBytes, memoryBytes), workBytes
	return nil
}

// EstimateMaxCost returns an upper bound on the CPU time of the call so far. It requires IsLimited.
func (a *Account) EstimateMaxCost() time.Duration {
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	return time.Duration(a.workBytes+a.peakBytes) * maxByteCost
}

// TakeCost returns the cost of the call that no earlier TakeCost has returned. processCPUTime includes
// that of other calls if this one blocks or runs beside them, so EstimateMaxCost bounds the sum.
func (a *Account) TakeCost(processCPUTime time.Duration) time.Duration {
	totalCost := min(processCPUTime-a.StartCPUTime, a.EstimateMaxCost())
	a.pool.mutex.Lock()
	defer a.pool.mutex.Unlock()
	cost := max(totalCost-a.takenCost, 0)
	a.takenCost += cost
	return cost
}

// GetRefusal returns the error of the first refused charge, or nil. It overrides the result of
// the call, because code in between may have taken that error for a property of the data.
func (a *Account) GetRefusal() error { return a.addUsage(0, 0) }

// Close refunds everything and returns GetRefusal. It must be called once.
func (a *Account) Close() error {
	if !a.IsLimited() {
		return nil
	}
	p := a.pool
	p.mutex.Lock()
	refusal, wasLong := a.refusal, a.isLong
	if wasLong {
		p.longBytes -= a.memoryBytes
		p.longCallCount--
	} else {
		p.shortBytes -= a.memoryBytes
	}
	a.isClosed, a.refusal = true, nil
	p.mutex.Unlock()
	if wasLong {
		p.addLongCalls(-1)
	}
	return refusal
}
