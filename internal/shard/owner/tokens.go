package owner

import (
	"context"
	"slices"
	"time"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const (
	derivedTokenPageSize = 1024
	// pushGracePeriod is how long after the expiry of its token a push that began earlier can complete.
	pushGracePeriod = 15 * time.Minute
)

var errRestoringRevocations = status.Errorf(status.Unavailable, "the revocations of namespace tokens are being restored after a forced recovery")

// checkTargetToken fails if the token of target was revoked, by itself or with its family.
func checkTargetToken(c *catalog.Catalog, target *shardapi.Target) error {
	if err := checkToken(c, target.TokenID); err != nil {
		return err
	}
	err := checkToken(c, target.TokenFamily)
	if status.GetCode(err) == status.Unauthenticated {
		return status.Errorf(status.Unauthenticated, "token %s was revoked with the namespace token from which it was derived", target.TokenID)
	}
	return err
}

// checkPushGracePeriod fails if the token of target expired more than pushGracePeriod ago.
func (l leader) checkPushGracePeriod(target *shardapi.Target) error {
	deadline := target.TokenExpiresAt + pushGracePeriod.Milliseconds()
	if target.TokenExpiresAt == 0 || l.getEarliestTime() <= deadline {
		return nil
	}
	return status.Errorf(status.Unauthenticated, "token %s expired more than %v before the end of the push", target.TokenID, pushGracePeriod)
}

// requireToken makes command fail if the token of target is revoked before the command is applied.
func (l leader) requireToken(command *catalog.Command, target *shardapi.Target) *catalog.Command {
	for _, token := range [...]model.TokenID{target.TokenID, target.TokenFamily} {
		if !token.IsZero() && !slices.Contains(command.Tokens, token) {
			command.Tokens = append(command.Tokens, token)
		}
	}
	return command
}

func checkToken(c *catalog.Catalog, token model.TokenID) error {
	switch {
	case token.IsZero():
	case c.IsRevoked(token):
		return catalog.NewRevokedError(token)
	case token.Shard() == model.SystemShard && c.GetPinRebuild().Phase == catalog.RestoringRevocations:
		return errRestoringRevocations
	}
	return nil
}

// checkTokenRepository fails if a repository token that reads another repository has been revoked, which
// only the shard of its own repository records, or if its own repository is gone. If another repository
// token passed the grant on by forking, the repository of that token must exist too.
func (l leader) checkTokenRepository(ctx context.Context, target *shardapi.Target) error {
	holder := target.TokenID
	for home := target.TokenRepository; home != nil; {
		record, err := l.service.router.Get(ctx, *home)
		if code := status.GetCode(err); code == status.NotFound || code == status.Forbidden {
			return status.Errorf(status.Forbidden, "the token no longer reads %s, because the grant belongs to repository %s, which was deleted", target.Name, home.Name)
		}
		if err != nil {
			return err
		}
		isFromRepositoryToken := holder == model.TokenID(record.State.ID) && !record.CreatedBy.IsZero() && record.CreatedBy.Shard() != model.SystemShard
		if !isFromRepositoryToken || record.ParentID == target.TokenRepo {
			break
		}
		// A repository token forks only its own repository. It may have been revoked with keep_derived since.
		holder, home = record.CreatedBy, &shardapi.Target{Name: record.ParentName, ID: record.ParentID, IsAuxiliary: true}
	}
	return nil
}

func (l leader) revokeToken(_ context.Context, call *shardapi.RevokeCall) (*actorapi.Empty, error) {
	revocation := &catalog.Revocation{Token: call.Token, ExpiresAt: call.ExpiresAt, KeepsDerived: call.KeepsDerived, FailsIfKept: call.FailsIfKept}
	command := &catalog.Command{Revoke: revocation}
	if call.AuditShard == l.shard.id {
		command.Audit = call.Audit
	}
	_, err := l.propose(command)
	return nil, err
}

// sendTokenIssuance tells the shard of the repository token that creates fork about the token that it will obtain.
func (l leader) sendTokenIssuance(ctx context.Context, request *shardapi.CreateRequest, fork *model.Repository) error {
	if request.Limits == nil || fork.CreatedBy.IsZero() {
		return nil
	}
	issuance := catalog.TokenIssuance{Issuer: fork.CreatedBy, Derived: model.TokenID(fork.State.ID), ExpiresAt: request.Limits.TokenExpiresAt}
	_, err := router.Call(ctx, l.service.router, recordTokenIssuanceMethod, &tokenIssuanceCall{Derivation: issuance})
	return err
}

func (l leader) recordTokenIssuance(_ context.Context, call *tokenIssuanceCall) (*actorapi.Empty, error) {
	_, err := l.propose(&catalog.Command{Derive: &call.Derivation})
	return nil, err
}

func (l leader) listDerivedTokens(ctx context.Context, call *shardapi.DerivedTokensCall) (*shardapi.TokenIDs, error) {
	tokens := new(shardapi.TokenIDs)
	return tokens, l.viewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		*tokens = c.ListDerivedTokens(call.Issuer, call.After, derivedTokenPageSize)
		return nil
	})
}
