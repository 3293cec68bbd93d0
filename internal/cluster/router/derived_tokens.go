package router

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

const derivedRevocationConcurrency = 64

// RevokeTokenAndDerived implements shardapi.Backend. A repetition visits every derived token again,
// so it completes a revocation that was interrupted.
func (r *Router) RevokeTokenAndDerived(ctx context.Context, token model.TokenID, expiresAt int64, isCaller bool, audit *model.AuditRecord) error {
	// One entry in each shard suffices, unless a refusal by any of them must keep the family valid in all.
	if token.Shard() == model.SystemShard && !isCaller {
		return r.sendRevocation(ctx, &shardapi.RevokeCall{Token: token, ExpiresAt: expiresAt, IncludesFamily: true, Audit: audit})
	}
	if err := r.sendRevocation(ctx, &shardapi.RevokeCall{Token: token, ExpiresAt: expiresAt, FailsIfKept: isCaller, Audit: audit}); err != nil {
		return err
	}
	if err := r.revokeDerivedTokens(context.WithoutCancel(ctx), token, expiresAt); err != nil {
		return status.Errorf(status.OutcomeUnknown, "token %s is revoked, but tokens derived from it may not be; repeat the request: %v", token, err)
	}
	return nil
}

// revokeDerivedTokens follows the revocation of issuer. The tokens derived from a namespace token carry
// its family id. Those derived from a repository token form a tree, which is visited level by level.
func (r *Router) revokeDerivedTokens(ctx context.Context, issuer model.TokenID, expiresAt int64) error {
	if issuer.Shard() == model.SystemShard {
		return r.sendRevocation(ctx, &shardapi.RevokeCall{Token: issuer.FamilyID(), ExpiresAt: expiresAt})
	}
	level, err := r.listDerivedTokens(ctx, issuer)
	for err == nil && len(level) > 0 {
		children := make([][]model.TokenID, len(level))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(derivedRevocationConcurrency)
		for index, token := range level {
			group.Go(func() error {
				err := r.sendRevocation(ctx, &shardapi.RevokeCall{Token: token, ExpiresAt: expiresAt})
				if err == nil {
					children[index], err = r.listDerivedTokens(ctx, token)
				}
				return err
			})
		}
		err = group.Wait()
		level = slices.Concat(children...)
	}
	return err
}

func (r *Router) listDerivedTokens(ctx context.Context, issuer model.TokenID) (tokens []model.TokenID, err error) {
	call := &shardapi.DerivedTokensCall{Issuer: issuer}
	for {
		page, err := Call(ctx, r, shardapi.ListDerivedTokens, call)
		if err != nil || len(*page) == 0 {
			return tokens, err
		}
		tokens = append(tokens, *page...)
		call.After = tokens[len(tokens)-1]
	}
}
