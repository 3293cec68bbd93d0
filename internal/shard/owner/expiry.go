package owner

import (
	"cmp"
	"fmt"
	"time"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/failpoint"
)

// runExpiry deletes repositories and rows whose time has passed, and continues the collection of
// extents. Unlike runMaintenance it calls no other shard, so an unavailable one cannot delay it.
func (s *shard) runExpiry() {
	s.runLeaderLoop("expiry", s.observer.expirySignal, func(l leader) (time.Duration, error) {
		if _, err := l.readClock(); err != nil {
			return 0, err
		}
		// An expiry that is scheduled after expireRows has read the catalog must signal the loop.
		s.observer.expiryCheckTime.Store(l.getEarliestTime() + maintenanceInterval.Milliseconds())
		interval, err := l.expireRows()
		s.observer.expiryCheckTime.Store(l.getEarliestTime() + interval.Milliseconds())
		if isDue, _ := replica.QueryCatalog(s.replica, (*catalog.Catalog).NeedsCollection); isDue && err == nil {
			_, err = l.propose(&catalog.Command{Collect: true})
			return 0, err
		}
		return interval, err
	})
}

// expireRows commits one batch of due expiries and returns the time until the next.
//
// An Expire also confirms that the one before it has been audited. So another follows each that deleted
// a repository, and a new leader audits the last one, whose proposer may have stopped before it could.
// Both wait while the log could drop their audit records.
func (l leader) expireRows() (time.Duration, error) {
	if l.service.config.IsLogBacklogged() {
		return retryInterval, nil
	}
	last, err := replica.QueryCatalog(l.replica, (*catalog.Catalog).GetLastExpiry)
	if err != nil {
		return maintenanceInterval, err
	}
	l.auditExpiry(last, "replayed")
	needsConfirmation := len(last.Expired) > 0
	next, err := replica.QueryCatalog(l.replica, (*catalog.Catalog).GetNextExpiry)
	if err != nil || next == 0 && !needsConfirmation {
		return maintenanceInterval, err
	}
	bounds, err := l.readClock()
	if err != nil {
		return 0, err
	}
	now := bounds.Earliest
	if now < next && !needsConfirmation {
		return time.Duration(min(next-now, maintenanceInterval.Milliseconds())) * time.Millisecond, nil
	}
	count, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) int { return c.CountExpired(now) })
	if err := cmp.Or(err, l.service.maintenanceRate.WaitN(l.ctx, count)); err != nil {
		return 0, err
	}
	// Other shards may have filled the log queue during WaitN.
	if l.service.config.IsLogBacklogged() {
		return retryInterval, nil
	}
	command := &catalog.Command{Time: now, Expire: true, RestoreWindow: l.service.getRestoreWindow()}
	if command.RestoreWindow > 0 {
		command.RestoreWindow += bounds.Latest - now // Like every deadline, the window counts from the upper bound.
	}
	outcome, err := l.propose(command)
	l.auditExpiry(outcome, "applied")
	return 0, err
}

// auditExpiry logs the repositories that expiry deleted, unless this node has just done so.
func (l leader) auditExpiry(expiry catalog.Outcome, auditOutcome string) {
	if len(expiry.Expired) == 0 {
		return
	}
	failpoint.WaitIfHeld(failpoint.ExpiryAudit)
	requestID := fmt.Sprintf("%s-%d", expiry.Expired[0].State.ID, expiry.Index)
	if l.shard.auditedExpiry.Swap(requestID) == requestID {
		return
	}
	for _, repository := range expiry.Expired {
		l.service.config.AuditLog.NewRecord().Write("method", "EXPIRE", "path", "/v1/repos/"+repository.Name, "outcome", auditOutcome, "request_id", requestID)
	}
}
