package router

import (
	"context"

	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

var revokeBroadcast = broadcast[shardapi.RevokeCall, actorapi.Empty]{
	method: newBroadcastMethod(142),
	callShard: func(ctx context.Context, leader transport.Endpoint, shard model.ShardID, request *shardapi.RevokeCall) (*actorapi.Empty, error) {
		call := *request
		call.Shard = shard
		return shardapi.RevokeToken.Call(ctx, leader, &call)
	},
	mergeResponses: func(*shardapi.RevokeCall, []actorapi.Empty) actorapi.Empty { return actorapi.Empty{} },
}

// RevokeToken implements shardapi.Backend. A failure is a refusal only if no shard can have
// applied the revocation.
func (r *Router) RevokeToken(ctx context.Context, token model.TokenID, expiresAt int64, audit *model.AuditRecord) error {
	return r.sendRevocation(ctx, &shardapi.RevokeCall{Token: token, ExpiresAt: expiresAt, KeepsDerived: true, Audit: audit})
}

// sendRevocation sets call.Shard, and calls every shard that accepts call.Token.
func (r *Router) sendRevocation(ctx context.Context, call *shardapi.RevokeCall) (err error) {
	token := call.Token
	call.Shard, call.AuditShard = token.Shard(), token.Shard()
	mayBeApplied := false
	if token.Shard() == model.SystemShard {
		shards := listDataShards(r.directory)
		mayBeApplied = len(shards) > 0
		call.AuditShard = model.FindShard(token.String(), max(len(shards), 1)) // Every repetition chooses the same one.
		_, err = revokeBroadcast.callShards(ctx, r, shards, call)
	} else {
		_, mayBeApplied, err = callRepeatableWrite(ctx, r, shardapi.RevokeToken, call)
	}
	if err != nil && mayBeApplied && status.GetCode(err) != status.Unauthenticated {
		return status.Errorf(status.OutcomeUnknown, "token %s may be revoked for some repositories only; repeat the request: %v", token, err)
	}
	return err
}
