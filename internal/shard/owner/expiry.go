package owner

import (
	"cmp"
	"log/slog"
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
func (l leader) expireRows() (time.Duration, error) {
	next, err := replica.QueryCatalog(l.replica, (*catalog.Catalog).GetNextExpiry)
	if err != nil || next == 0 {
		return maintenanceInterval, err
	}
	bounds, err := l.readClock()
	if err != nil {
		return 0, err
	}
	now := bounds.Earliest
	if now < next {
		return time.Duration(min(next-now, maintenanceInterval.Milliseconds())) * time.Millisecond, nil
	}
	count, err := replica.QueryCatalog(l.replica, func(c *catalog.Catalog) int { return c.CountExpired(now) })
	if err := cmp.Or(err, l.service.maintenanceRate.WaitN(l.ctx, count)); err != nil {
		return 0, err
	}
	command := &catalog.Command{Time: now, Expire: true, RestoreWindow: l.service.getRestoreWindow()}
	if command.RestoreWindow > 0 {
		command.RestoreWindow += bounds.Latest - now // Like every deadline, the window counts from the upper bound.
	}
	outcome, err := l.propose(command)
	if len(outcome.Expired) > 0 {
		failpoint.WaitIfHeld(failpoint.ExpiryAudit)
	}
	for _, repository := range outcome.Expired {
		record := catalog.NewExpiryRecord(repository, outcome.Index)
		slog.Info("audit", "method", record.Method, "path", record.Path, "outcome", record.Outcome.String(), "request_id", record.RequestID)
	}
	return 0, err
}
