package records

import (
	"cmp"
	"log/slog"
	"time"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/failpoint"
)

// startExpiry deletes repositories and rows whose time has passed, and continues the collection of
// extents and the count of the usage. Unlike startMaintenance it calls no other shard, so an unavailable one cannot delay it.
func (s *shardState) startExpiry() {
	s.service.StartLeaderLoop(s.Shard, "expiry", &s.expirySignal, func(l Leader) (time.Duration, error) {
		if _, err := l.ReadClock(); err != nil {
			return 0, err
		}
		// An expiry that is scheduled after ExpireRows has read the catalog must signal the loop.
		s.expiryCheckTime.Store(l.GetEarliestTime() + l.GetIdleInterval().Milliseconds())
		interval, err := l.ExpireRows()
		s.expiryCheckTime.Store(l.GetEarliestTime() + interval.Milliseconds())
		isDue, _ := replica.QueryCatalog(s.Replica, func(c *catalog.Catalog) bool {
			return c.NeedsCollection() || c.HasUncountedRecords()
		})
		if isDue && err == nil {
			_, err = l.Propose(&catalog.Command{Collect: true})
			return 0, err
		}
		return interval, err
	})
}

// ExpireRows commits one batch of due expiries and returns the time until the next.
func (l Leader) ExpireRows() (time.Duration, error) {
	next, err := replica.QueryCatalog(l.Replica, (*catalog.Catalog).GetNextExpiry)
	if err != nil || next == 0 {
		return l.GetIdleInterval(), err
	}
	bounds, err := l.ReadClock()
	if err != nil {
		return 0, err
	}
	now := bounds.Earliest
	if now < next {
		return time.Duration(min(next-now, l.GetIdleInterval().Milliseconds())) * time.Millisecond, nil
	}
	count, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) int { return c.CountExpired(now) })
	if err := cmp.Or(err, l.service.fork.MaintenanceRate.WaitN(l.Context, count)); err != nil {
		return 0, err
	}
	command := &catalog.Command{Time: now, Expire: true, RestoreWindow: l.service.getRestoreWindow()}
	if command.RestoreWindow > 0 {
		command.RestoreWindow += bounds.Latest - now // Like every deadline, the window counts from the upper bound.
	}
	outcome, err := l.Propose(command)
	if len(outcome.Expired) > 0 {
		failpoint.WaitIfHeld(failpoint.ExpiryAudit)
	}
	for _, repository := range outcome.Expired {
		record := catalog.NewExpiryRecord(repository, outcome.Index)
		slog.Info("audit", "method", record.Method, "path", record.Path, "outcome", record.Outcome.String(), "request_id", record.RequestID)
	}
	return 0, err
}
