package router

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

var revokeBroadcast = broadcast[shardapi.RevokeCall, actorapi.Empty]{
	method: newBroadcastMethod(142),
	callShard: func(ctx context.Context, leader transport.Endpoint, shard model.ShardID, request *shardapi.RevokeCall) (*actorapi.Empty, error) {
		call := *request
		call.Shard = shard
		return shardapi.RevokeToken.Call(ctx, leader, &call)
	},
	listPendingShards: func(ctx context.Context, leader transport.Endpoint, shards []model.ShardID, request *shardapi.RevokeCall) ([]model.ShardID, error) {
		pending, err := shardapi.ListUnrevokedShards.Call(ctx, leader, &shardapi.RevocationShards{Revocation: *request, Shards: shards})
		if err != nil {
			return nil, err
		}
		return pending.Shards, nil
	},
	mergeResponses: func(*shardapi.RevokeCall, []actorapi.Empty) actorapi.Empty { return actorapi.Empty{} },
}

// RevokeToken implements shardapi.Backend. A failure is a refusal only if no shard can have
// applied the revocation.
func (r *Router) RevokeToken(ctx context.Context, token model.TokenID, expiresAt int64, caller *shardapi.RevokingToken, audit *model.AuditRecord) error {
	return r.sendRevocation(ctx, &shardapi.RevokeCall{Token: token, Family: caller.GetFamily(), ExpiresAt: expiresAt, KeepsDerived: true, Audit: audit})
}

// sendRevocation sets call.Shard, and calls every shard that accepts call.Token.
func (r *Router) sendRevocation(ctx context.Context, call *shardapi.RevokeCall) error {
	call.Shard, call.AuditShard = call.Token.Shard(), call.Token.Shard()
	if call.Shard == model.SystemShard {
		// The revocation outlives its client, which may have disconnected because it is exiting.
		return r.revokeInAllShards(context.WithoutCancel(ctx), call)
	}
	_, err := CallRepeatableWrite(ctx, r, shardapi.RevokeToken, call)
	return err
}

// revokeInAllShards refuses only a token that may not revoke itself. After any other failure an earlier request
// may have revoked the token in some shards, so the outcome is unknown even if this one has changed nothing.
func (r *Router) revokeInAllShards(ctx context.Context, call *shardapi.RevokeCall) error {
	shards := listDataShards(r.directory)
	if len(shards) == 0 {
		return errNoPlacementMap
	}
	call.AuditShard = model.FindShard(call.Token.String(), len(shards)) // Every repetition chooses the same one.
	auditedCall, otherCall := *call, *call
	auditedCall.Shard, otherCall.Audit = call.AuditShard, nil

	// The shard of the audit record is called separately, because its outcome decides whether the request has a record.
	var auditErr error
	var auditCalls sync.WaitGroup
	auditCalls.Go(func() { _, auditErr = CallRepeatableWrite(ctx, r, shardapi.RevokeToken, &auditedCall) })
	mayBeApplied, otherErr := r.revokeInShards(ctx, slices.DeleteFunc(shards, func(shard model.ShardID) bool { return shard == call.AuditShard }), &otherCall)
	auditCalls.Wait()

	err := cmp.Or(auditErr, otherErr)
	if err == nil || status.GetCode(err) == status.Unauthenticated && status.IsRefusal(auditErr) && !mayBeApplied {
		return err
	}
	err = status.Errorf(status.OutcomeUnknown, "token %s may be revoked for some repositories only; repeat the request: %v", call.Token, err)
	if auditErr == nil || call.Audit == nil {
		return err
	}
	return &shardapi.PendingAuditError{Err: err, StoreRecord: func(ctx context.Context) error { return r.storeRevocationRecord(ctx, &auditedCall, auditErr) }}
}

func (r *Router) revokeInShards(ctx context.Context, shards []model.ShardID, call *shardapi.RevokeCall) (mayBeApplied bool, err error) {
	if len(shards) == 0 {
		return false, nil
	}
	run, err := revokeBroadcast.callOnce(ctx, r, r.groupByLeader(shards), call)
	if err != nil {
		return false, err
	}
	err = run.retryFailedShards(ctx, func(ctx context.Context, shard model.ShardID) error { return run.retryShard(ctx, r, shard) })
	return run.mayBeApplied.Load(), err
}

// storeRevocationRecord gives a revocation exactly one audit record, after call has failed with callErr.
func (r *Router) storeRevocationRecord(ctx context.Context, call *shardapi.RevokeCall, callErr error) error {
	if status.IsRefusal(callErr) {
		record := *call.Audit
		record.Outcome = model.AuditUnknown
		return r.AppendAuditRecord(ctx, &record)
	}
	// The shard may have stored the record, so only that shard can prevent a duplicate.
	for backoff := (wait.Backoff{Initial: initialRetryDelay, Max: time.Second}); ; {
		_, err := Call(ctx, r, shardapi.RevokeToken, call)
		if err == nil || isRequestError(err) || !backoff.Wait(ctx) {
			return err
		}
	}
}
