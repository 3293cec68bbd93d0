package worker

import (
	"context"
	"encoding/binary"
	"slices"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const (
	// A call whose worker died isolationDeathCount times may be the cause, and moves to
	// an exclusive worker. It fails at maxDeathCount.
	isolationDeathCount = 2
	maxDeathCount       = 4
	// The failure is not retryable if minLimitKillCount of those workers were exclusive, and were killed at their memory
	// limit. One kill proves nothing, because the worker may have kept state of an earlier call.
	minLimitKillCount = 2
)

// route says which worker may run a call.
type route struct {
	repo model.RepoID
	key  scheduler.Key
	// usesActor is false for the methods that only read or write the database and the log.
	usesActor bool
	// queue admits the call to an exclusive worker.
	queue       *exclusiveQueue
	isExclusive bool
	// isLong is set for a call that is known to keep an exclusive worker beyond exclusiveQuantum.
	isLong bool
	// isMaintenance is set for a compaction or a checkpoint, for which small pushes may have to wait.
	isMaintenance bool
	// isBackground is set for maintenance that no small push waits for if it needs an exclusive worker.
	isBackground bool
	// isDerivation is set for a call that calls on actors wait for.
	isDerivation bool
	// history is the first pack of the derivation of a depth-1 clone that has neighbors, and otherwise zero.
	history model.RepoID
	// isBatch is set for the validation of small pushes, which their owner can also decide without it.
	isBatch bool
	// requestBytes is the memory that the call needs whatever the repository contains.
	requestBytes int
	affinity     affinity
}

// lease is the right to run one call in a worker.
type lease struct {
	process            *process
	call, requestBytes scheduler.Permit
	// preempted ends when a short call needs the exclusive worker. It is nil for other workers.
	preempted context.Context
	// release may be nil. isFinished is false if the call may still be running.
	release func(isFinished bool)
}

func (l *lease) end(isFinished bool) {
	if l.release != nil {
		l.release(isFinished)
	}
	l.requestBytes.Release()
	l.call.Release()
}

// runAttempt stops the worker if the lease is preempted before attempt returns.
func (l *lease) runAttempt(attempt func(*process) error) (wasPreempted bool, err error) {
	if l.preempted == nil {
		return false, attempt(l.process)
	}
	keepWorker := context.AfterFunc(l.preempted, l.process.stop)
	err = attempt(l.process)
	return !keepWorker(), err
}

// Call runs method in the worker of repo. It repeats the call in an exclusive worker if
// that is required, and in a new worker if the first one dies. A full queue gives
// status.Overloaded. No method changes committed state, so the error is never
// status.OutcomeUnknown. When ctx ends, a Checkpoint returns only after it has finished in a shared
// worker, or after its exclusive worker has been killed.
func Call[Request, Response any](ctx context.Context, pool *Pool, repo model.RepoID,
	method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	return callMethod(ctx, pool, pool.chooseRoute(repo, method.GetID(), request), method, request)
}

// CallExclusive is Call without the attempt in a shared worker.
func CallExclusive[Request, Response any](ctx context.Context, pool *Pool, repo model.RepoID,
	method transport.Method[Request, Response], request *Request,
) (*Response, error) {
	chosen := pool.chooseRoute(repo, method.GetID(), request)
	chosen.isExclusive = true
	return callMethod(ctx, pool, chosen, method, request)
}

func callMethod[Request, Response any](ctx context.Context, pool *Pool, chosen route,
	method transport.Method[Request, Response], request *Request,
) (response *Response, err error) {
	used, err := pool.runAttempts(ctx, chosen, func(worker *process) (err error) {
		callCtx := ctx
		if method.GetID() == actorapi.Checkpoint.GetID() {
			// The caller may replace or remove the database as soon as the call returns.
			callCtx = context.WithoutCancel(ctx)
			if worker.isExclusive {
				defer context.AfterFunc(ctx, worker.stop)()
			}
		}
		response, err = method.Call(callCtx, worker.conn, request)
		return err
	})
	if err == nil {
		used.end(true)
	}
	return response, err
}

func (p *Pool) chooseRoute(repo model.RepoID, methodID uint8, request any) route {
	chosen := route{repo: repo, key: repo.GetKey(), usesActor: true, queue: p.queues.fetch, requestBytes: estimateRequestBytes(methodID, request)}
	switch request := request.(type) {
	case *actorapi.ListRefsRequest:
		chosen.key = request.Repo.GetFamilyKey()
	case *actorapi.SearchRequest:
		chosen.key = request.Repo.GetFamilyKey()
	case *actorapi.ForkPointRequest:
		chosen.key = request.Repo.GetFamilyKey()
	case *actorapi.FetchRequest:
		chosen.key = request.Repo.GetFamilyKey()
	case *actorapi.PrepareRequest:
		chosen.key, chosen.queue = request.Repo.GetFamilyKey(), p.queues.write
	case *actorapi.StageRequest:
		chosen.key, chosen.queue, chosen.isLong = request.Repo.GetFamilyKey(), p.queues.write, request.IsMajor
		if methodID == actorapi.Ingest.GetID() {
			chosen.queue, chosen.isExclusive = p.queues.upload, true
			if chosen.isBatch = len(request.Batch) > 0; chosen.isBatch { // The next batch follows at once, and a new worker would map and verify every index.
				chosen.affinity = affinity{key: chosen.key.Repository, isMoved: true}
			}
		} else {
			chosen.isMaintenance, chosen.isBackground = true, request.IsMajor
		}
	case *actorapi.DeriveRequest:
		chosen.key, chosen.isDerivation = request.GetRequester(), true
		// Every dedicated worker may be waiting for this call.
		chosen.queue, chosen.isExclusive = p.queues.derive, p.dedicated != nil
		if request.IsLeaf {
			// The depth-1 clone of a commit passes the derivations that walk a history.
			chosen.queue, chosen.isLong = p.queues.deriveLeaf, request.HistoryPosition == actorapi.HistoryPosition{}
		}
		if len(request.Neighbors) > 0 {
			chosen.history = request.HistoryPosition.FirstPack
			chosen.affinity.key = binary.LittleEndian.Uint64(chosen.history[:])
		}
	case *actorapi.CheckpointRequest:
		chosen.queue, chosen.usesActor, chosen.isMaintenance = p.queues.database, false, true
		// Only thousands of refs make an effect this large, and writing those takes tens of milliseconds.
		hasLargeEffect := slices.ContainsFunc(request.Effects, func(effect []byte) bool { return len(effect) > model.MaxSmallPushBytes })
		chosen.isBackground, chosen.isExclusive = true, hasLargeEffect
	case *actorapi.EventsRequest:
		chosen.key, chosen.queue, chosen.usesActor = request.Repo.GetFamilyKey(), p.queues.database, false
	case *model.LayerID:
		chosen.queue, chosen.usesActor = p.queues.database, false
	}
	return chosen
}

// runAttempts repeats attempt until it succeeds or fails for a reason other than its
// worker. After a success, the caller ends the lease.
func (p *Pool) runAttempts(ctx context.Context, chosen route, attempt func(*process) error) (lease, error) {
	chosen.isExclusive = chosen.isExclusive || !chosen.fitsSharedWorker()
	p.chooseAffinity(&chosen)
	for deathCount, limitKillCount := 0, 0; ; {
		acquired, err := p.acquireLease(ctx, chosen)
		if err != nil {
			return lease{}, err
		}
		wasPreempted, err := acquired.runAttempt(attempt)
		if wasPreempted {
			acquired.end(false)
			<-acquired.process.exited
			chosen.isLong = true
			continue
		}
		if err == nil {
			return acquired, nil
		}
		hasExited := !acquired.process.isConnected()
		acquired.end(!hasExited && ctx.Err() == nil)
		if hasExited {
			<-acquired.process.exited
			deathCount++
			if acquired.process.isExclusive && acquired.process.wasKilledAtLimit {
				limitKillCount++
			}
		}
		switch code := status.GetCode(err); {
		case p.moveCall(&chosen, code):
		case hasExited && deathCount < maxDeathCount && ctx.Err() == nil:
			chosen.isExclusive = chosen.isExclusive || deathCount >= isolationDeathCount
		case hasExited && chosen.usesActor && limitKillCount >= minLimitKillCount:
			return lease{}, status.Errorf(status.LimitExceeded, "the request needs more than the %d bytes of memory of a worker", budget.WorkerBytes)
		case hasExited || code == status.OutcomeUnknown:
			return lease{}, status.Errorf(status.Unavailable, "worker %d did not answer: %v", acquired.process.getPID(), err)
		default:
			return lease{}, err
		}
	}
}

func (p *Pool) acquireLease(ctx context.Context, chosen route) (lease, error) {
	if chosen.isExclusive {
		return p.exclusive.acquireLease(ctx, chosen)
	}
	if chosen.usesActor && p.dedicated != nil {
		return p.dedicated.acquireLease(ctx, chosen)
	}
	return p.shared.getWorker(chosen.repo, chosen.usesActor).acquireLease(ctx, chosen)
}
