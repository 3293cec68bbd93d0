package router

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

const (
	derivedRevocationConcurrency = 64
	// maxDerivedRevocationCount bounds the requests of a gateway that visit derived tokens. Those of one namespace get half.
	maxDerivedRevocationCount = 8
	// derivedTokenCost is that of revoking one derived token and of listing its own.
	derivedTokenCost = 2 * limiter.RequestCost
)

func newDerivedRevocationQueue() *scheduler.Queue {
	return scheduler.NewQueue(scheduler.Config{
		Name: "derived-revocation", Capacity: maxDerivedRevocationCount, FamilyShare: maxDerivedRevocationCount / 2, Share: 1, MaxWaiting: 1024, Timeout: failoverTimeout,
	})
}

// RevokeTokenAndDerived implements shardapi.Backend. A repetition visits every derived token again,
// so it completes a revocation that was interrupted.
func (r *Router) RevokeTokenAndDerived(ctx context.Context, token model.TokenID, expiresAt int64, caller *shardapi.RevokingToken, audit *model.AuditRecord) error {
	// One entry in each shard suffices, unless a refusal by any of them must keep the family valid in all.
	if token.Shard() == model.SystemShard && caller == nil {
		return r.sendRevocation(ctx, &shardapi.RevokeCall{Token: token, ExpiresAt: expiresAt, IncludesFamily: true, Audit: audit})
	}
	err := r.sendRevocation(ctx, &shardapi.RevokeCall{Token: token, Family: caller.GetFamily(), ExpiresAt: expiresAt, FailsIfKept: caller != nil, Audit: audit})
	if err != nil || caller != nil && !caller.MayHaveDerived {
		return err
	}
	var namespace string
	if audit != nil {
		namespace = audit.Namespace
	}
	key := scheduler.NewKey(namespace + "/ " + token.String())
	key.Family = key.Namespace
	if err := r.revokeDerivedTokens(context.WithoutCancel(ctx), token, expiresAt, key); err != nil {
		return status.Errorf(status.OutcomeUnknown, "token %s is revoked, but tokens derived from it may not be; repeat the request: %v", token, err)
	}
	return nil
}

// revokeDerivedTokens follows the revocation of issuer. The tokens derived from a namespace token carry
// its family id. Those derived from a repository token form a tree, which is visited level by level.
// That is charged to the next request with key.
func (r *Router) revokeDerivedTokens(ctx context.Context, issuer model.TokenID, expiresAt int64, key scheduler.Key) error {
	if issuer.Shard() == model.SystemShard {
		return r.sendRevocation(ctx, &shardapi.RevokeCall{Token: issuer.FamilyID(), ExpiresAt: expiresAt})
	}
	firstPage, err := Call(ctx, r, shardapi.ListDerivedTokens, &shardapi.DerivedTokensCall{Issuer: issuer})
	if err != nil || len(*firstPage) == 0 {
		return err
	}
	permit, err := r.derivedRevocations.Acquire(ctx, scheduler.Request{Key: key})
	if err != nil {
		return err
	}
	defer permit.Release()
	if err := limiter.Get().AdmitLongCall(ctx, key); err != nil {
		return err
	}
	level, err := r.appendDerivedTokens(ctx, slices.Clone(*firstPage), issuer)
	for err == nil && len(level) > 0 {
		limiter.Get().ChargeLongCall(key, time.Duration(len(level))*derivedTokenCost)
		children := make([][]model.TokenID, len(level))
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(derivedRevocationConcurrency)
		for index, token := range level {
			group.Go(func() error {
				err := r.sendRevocation(ctx, &shardapi.RevokeCall{Token: token, ExpiresAt: expiresAt})
				if err == nil {
					children[index], err = r.appendDerivedTokens(ctx, nil, token)
				}
				return err
			})
		}
		err = group.Wait()
		level = slices.Concat(children...)
	}
	return err
}

// appendDerivedTokens appends those tokens of issuer that follow the last of tokens.
func (r *Router) appendDerivedTokens(ctx context.Context, tokens []model.TokenID, issuer model.TokenID) ([]model.TokenID, error) {
	for {
		call := &shardapi.DerivedTokensCall{Issuer: issuer}
		if len(tokens) > 0 {
			call.After = tokens[len(tokens)-1]
		}
		page, err := Call(ctx, r, shardapi.ListDerivedTokens, call)
		if err != nil || len(*page) == 0 {
			return tokens, err
		}
		tokens = append(tokens, *page...)
	}
}
