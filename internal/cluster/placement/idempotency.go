package placement

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"time"

	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const requestRetention = 24 * time.Hour

// The placement leader serves these from cluster version 4.
var (
	findRequestMethod   = transport.NewMethod[plan.Request, plan.Request](36).WithTimeout(callTimeout)
	recordRequestMethod = transport.NewMethod[plan.Request, empty](37).WithTimeout(callTimeout)
)

// RunOnce runs an administrative operation, unless it has succeeded with idempotency, which may be nil.
// The records are in the map and not in a data shard, because these operations repair data shards. They also
// repair the system shard, so without its leader the cached map answers, and a record is pending:
// nodes store it beside their cached maps and exchange it with those, until one has passed it to a leader.
func (s *Service) RunOnce(ctx context.Context, idempotency *model.Idempotency, operation func() error) (isReplay bool, err error) {
	if idempotency == nil {
		return false, operation()
	}
	request := &plan.Request{Key: idempotency.Key, Fingerprint: idempotency.Fingerprint}
	stored, lookupErr := callLeader(ctx, s, model.SystemShard, findRequestMethod, request)
	if lookupErr != nil {
		s.fetchMapFromEach(ctx, s.listSampleMembers(), func(*plan.Node) {})
	}
	if lookupErr != nil || stored.Key != request.Key {
		stored = s.Directory.findRequest(&plan.Map{Requests: slices.Concat(s.Directory.updatePendingRequests(), s.getMap().Requests)}, request)
	}
	if stored.Key == request.Key {
		if stored.Fingerprint != request.Fingerprint {
			return false, status.Errorf(status.Conflict, "the Idempotency-Key was already used with a different request")
		}
		return true, nil
	}
	if err := operation(); err != nil {
		return false, err
	}
	recordRequest := func(ctx context.Context) error {
		_, err := callLeader(ctx, s, model.SystemShard, recordRequestMethod, request)
		return err
	}
	// The client that has disconnected is the one that will repeat the request.
	ctx = context.WithoutCancel(ctx)
	if err = recordRequest(ctx); err != nil && lookupErr == nil {
		err = retryDuringElection(ctx, recordRequest)
	}
	if err != nil {
		request.ExpiresAt = math.MaxInt64 // The leader that receives the record sets its deadline.
		if now, err := s.Directory.clock.SampleTime(ctx); err == nil {
			request.ExpiresAt = now.Latest + requestRetention.Milliseconds()
		}
		s.Directory.updatePendingRequests(*request)
		err = s.Directory.saveMap()
	}
	if err != nil {
		slog.Warn("the idempotency key of an administrative request was not recorded", "error", err)
	}
	return false, nil
}

// updatePendingRequests adds records to the pending ones, removes those that have expired or are in the map, and returns the rest.
func (d *Directory) updatePendingRequests(added ...plan.Request) []plan.Request {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	var pending []plan.Request
	seenKeys := map[[16]byte]bool{}
	for _, request := range slices.Concat(d.pendingRequests, added) {
		if !seenKeys[request.Key] && d.clock.GetEarliest() < request.ExpiresAt && d.findRequest(d.view.Load().Map, &request).Key != request.Key {
			pending = append(pending, request)
		}
		seenKeys[request.Key] = true
	}
	d.pendingRequests = pending
	return pending
}

func (s *Service) recordPendingRequests(ctx context.Context) {
	for _, request := range s.Directory.updatePendingRequests() {
		if _, err := callLeader(ctx, s, model.SystemShard, recordRequestMethod, &request); err != nil {
			return // The next round repeats the call.
		}
	}
}

// findRequest returns the record with the key of request, or a zero one.
func (d *Directory) findRequest(m *plan.Map, request *plan.Request) *plan.Request {
	for _, stored := range m.Requests {
		if stored.Key == request.Key && d.clock.GetEarliest() < stored.ExpiresAt {
			return &stored
		}
	}
	return new(plan.Request)
}

func (s *Service) handleFindRequest(ctx context.Context, request *plan.Request) (stored *plan.Request, err error) {
	if err := s.confirmPlacementLeadership(ctx); err != nil {
		return nil, err
	}
	err = s.updateMap(func(current *plan.Map, _ uint64) (*plan.Update, error) {
		stored = s.Directory.findRequest(current, request)
		return nil, nil
	})
	return stored, err
}

func (s *Service) handleRecordRequest(ctx context.Context, request *plan.Request) (*empty, error) {
	defer s.leaderSignal.Notify()
	now, err := s.Directory.clock.SampleTime(ctx)
	if err != nil {
		return nil, err
	}
	request.Time, request.ExpiresAt = now.Earliest, now.Latest+requestRetention.Milliseconds()
	return &empty{}, s.updateMap(func(current *plan.Map, _ uint64) (*plan.Update, error) {
		if stored := s.Directory.findRequest(current, request); stored.Key == request.Key && stored.Fingerprint == request.Fingerprint {
			return nil, nil
		}
		return current.NewUpdate(nil, nil).AddRequests(*request), nil
	})
}
