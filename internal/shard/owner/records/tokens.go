package records

import (
	"context"

	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/worker/actorapi"
)

const DerivedTokenPageSize = 1024

func (l Leader) revokeToken(ctx context.Context, call *shardapi.RevokeCall) (*actorapi.Empty, error) {
	revocation := &catalog.Revocation{Token: call.Token, ExpiresAt: call.ExpiresAt, KeepsDerived: call.KeepsDerived, FailsIfKept: call.FailsIfKept, IncludesFamily: call.IncludesFamily}
	command := &catalog.Command{Revoke: revocation}
	if call.AuditShard == l.ShardID {
		command.Audit = call.Audit
	}
	if _, err := l.Propose(command); err != nil {
		return nil, err
	}
	return nil, l.forwardRevocation(ctx, call)
}

func (l Leader) listDerivedTokens(ctx context.Context, call *shardapi.DerivedTokensCall) (*shardapi.TokenIDs, error) {
	tokens := new(shardapi.TokenIDs)
	return tokens, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		*tokens = c.ListDerivedTokens(call.Issuer, call.After, DerivedTokenPageSize)
		return nil
	})
}
