package kernel

import (
	"cmp"
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const (
	// AuditReservationPeriod is how far ahead of the time a leader reserves sequence numbers.
	AuditReservationPeriod = 30 * time.Second
	// publishedSealTimeout covers a failover of shardapi.AuditSealShard.
	publishedSealTimeout = 5 * time.Second
)

// auditSealer lets a leader promise, without a log entry, that all future audit records exceed a sequence number.
// The commands of its own term carry that seal. It stays within the reservation in the catalog. The next leader starts
// above that, or above the published seal if that is lower. See journal/design/audit-seal-reservation.md and audit-order.md.
type auditSealer struct {
	mutex sync.Mutex
	// seal is the promise of the leader of term.
	term, seal uint64
	// inheritedReservation is the published reservation of earlier leaders, until seal covers their promises.
	inheritedReservation uint64
	// pendingCount is the number of proposals that have taken the seal and have not ended.
	pendingCount int
}

// ConvertToAuditSequence takes Unix milliseconds. Sequence numbers follow the lower bound of the time: readers copy
// the highest one to all shards, so one from a clock that is ahead would stay there.
func ConvertToAuditSequence(milliseconds int64) uint64 {
	return uint64(time.UnixMilli(max(milliseconds, 0)).UnixMicro())
}

// enterTerm requires s.mutex. A leader has applied the entries of all earlier terms.
func (s *auditSealer) enterTerm(l Leader) error {
	if l.Term <= s.term {
		return nil
	}
	return l.Replica.ViewCatalog(func(c *catalog.Catalog) error {
		s.term, s.seal, s.inheritedReservation = l.Term, c.GetAuditReservation(), c.GetPublishedAuditReservation()
		return nil
	})
}

// inheritPromises makes s.seal cover the seals of earlier leaders. Their reservation is usually ahead of the time,
// and records above it would follow later ones of other shards. It requires s.mutex, which it releases during a call.
func (s *auditSealer) inheritPromises(l Leader, now uint64) {
	term, bound := s.term, s.inheritedReservation
	if bound > max(s.seal, now) {
		s.mutex.Unlock()
		ctx, cancel := context.WithTimeout(l.Context, publishedSealTimeout)
		if published, err := router.Call(ctx, l.Router, shardapi.PublishAuditSeal, &shardapi.AuditSeal{}); err == nil {
			bound = min(bound, published.Sequence)
		}
		cancel()
		s.mutex.Lock()
	}
	if s.term == term && s.inheritedReservation != 0 {
		s.seal, s.inheritedReservation = max(s.seal, bound), 0
	}
}

// needsAuditSeal reports whether beginProposal must precede command.
func needsAuditSeal(command *catalog.Command) bool {
	return command.Audit != nil || command.Expire || command.DeleteNamespace != nil || command.PinRebuild != nil
}

// beginProposal sets command.SealAudit. Unless it fails, the caller calls endProposal after the proposal.
func (s *auditSealer) beginProposal(l Leader, command *catalog.Command) error {
	now := l.GetEarliestTime()
	if command.PinRebuild != nil {
		// A forced recovery can have lost the reservation, and a cursor can be that far ahead of the time.
		now += AuditReservationPeriod.Milliseconds()
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.enterTerm(l); err != nil {
		return err
	}
	if command.PinRebuild == nil {
		s.inheritPromises(l, ConvertToAuditSequence(now))
	} else { // The call could wait for this very command.
		s.seal, s.inheritedReservation = max(s.seal, s.inheritedReservation), 0
	}
	command.SealAudit = max(s.seal, ConvertToAuditSequence(now))
	s.pendingCount++
	return nil
}

func (s *auditSealer) endProposal() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingCount--
}

// trySeal reports whether all future records exceed sequence. If not, only a log entry can ensure that.
func (s *auditSealer) trySeal(l Leader, sequence uint64, isPublished bool) (isSealed bool, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.enterTerm(l); err != nil || s.term != l.Term {
		return false, err
	}
	return replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) bool {
		if s.pendingCount == 0 && (sequence <= c.GetAuditReservation() || isPublished && sequence <= c.GetPublishedAuditReservation()) {
			s.seal = max(s.seal, sequence)
		}
		return sequence <= max(s.seal, c.GetAuditSeal())
	})
}

// SealAuditLogs makes all future records of the shards of leaders exceed sequence. The caller then confirms their leaderships.
func SealAuditLogs(ctx context.Context, leaders []Leader, sequence uint64, isPublished bool) error {
	if sequence == 0 {
		return nil
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(MaxBroadcastProposalCount)
	for _, l := range leaders {
		isSealed, err := l.auditSealer.trySeal(l, sequence, isPublished)
		if err != nil || ctx.Err() != nil {
			return cmp.Or(group.Wait(), err, status.Errorf(status.Unavailable, "the read of the audit log was canceled"))
		}
		if !isSealed {
			group.Go(func() error { return l.commitAuditSeal(ctx, sequence, isPublished) })
		}
	}
	return group.Wait()
}

func (l Leader) commitAuditSeal(ctx context.Context, sequence uint64, isPublished bool) error {
	release, err := l.AcquireBroadcastSlot(ctx)
	if err != nil {
		return err
	}
	defer release()
	if isSealed, err := l.auditSealer.trySeal(l, sequence, isPublished); isSealed || err != nil { // A concurrent read may have renewed the reservation.
		return err
	}
	reservation := ConvertToAuditSequence(l.GetEarliestTime() + AuditReservationPeriod.Milliseconds())
	_, err = l.Propose(&catalog.Command{SealAudit: sequence, ReserveAudit: reservation})
	return err
}
