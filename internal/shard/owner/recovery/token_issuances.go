package recovery

import (
	"context"
	"log/slog"

	"golang.org/x/sync/errgroup"

	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/fork"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/support/status"
)

// The shard of a repository token lists the tokens that it has obtained by forking, and a revocation follows those
// lists. A recovery can drop such a row, so each fork sends its row again from model.Repository.CreatedBy, and the shard
// refuses revocations until then. If the issuer's own repository was dropped, no record says which token that one came
// from. No revocation could reach the fork's token, so the recovery revokes it.

const maxConcurrentIssuances = 64

// getUnknownIssuerID returns the issuer under which shard lists the tokens that its recovery has to revoke. No token has that id.
func getUnknownIssuerID(shard model.ShardID) model.TokenID {
	return model.TokenID(catalog.GetUnknownAncestorID(shard))
}

// resendTokenIssuances sends the rows that forks imply in the recovered shards. isOrphan has the forks whose parent was dropped.
func (l Leader) resendTokenIssuances(ctx context.Context, call *ClaimPinsCall, forks []*model.Repository, isOrphan map[model.RepoID]bool) error {
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentIssuances)
	for _, record := range forks {
		// The issuer existed at CreatedAt, and a derived token expires no later than its issuer.
		issuance := catalog.TokenIssuance{
			Issuer: record.CreatedBy, Derived: model.TokenID(record.State.ID), ExpiresAt: record.CreatedAt + restoredRevocationLifetime.Milliseconds(),
		}
		shard := issuance.Issuer.Shard()
		if shard == model.SystemShard || !call.includesRecovered(shard) || issuance.ExpiresAt < l.GetEarliestTime() {
			continue
		}
		if isOrphan[record.State.ID] {
			issuance.Issuer = getUnknownIssuerID(shard)
		}
		calls.Go(func() error {
			_, err := router.Call(ctx, l.Router, fork.RecordTokenIssuanceMethod, &fork.TokenIssuanceCall{Derivation: issuance})
			if status.GetCode(err) == status.Unauthenticated { // The log has kept the issuer's revocation, and so the row before it.
				return nil
			}
			return err
		})
	}
	return calls.Wait()
}

// revokeOrphanedTokens revokes the tokens whose issuer's repository was dropped, and those derived from them.
func (l Leader) revokeOrphanedTokens() error {
	var after model.TokenID
	return l.RepeatUntilComplete(l.Context, func() (bool, error) {
		next, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []model.TokenID {
			return c.ListDerivedTokens(getUnknownIssuerID(l.ShardID), after, 1)
		})
		if len(next) == 0 {
			return true, err
		}
		now, err := l.ReadClock()
		if err == nil {
			err = l.Router.RevokeTokenAndDerived(l.Context, next[0], now.Latest+restoredRevocationLifetime.Milliseconds(), nil, nil)
		}
		if err == nil {
			slog.Warn("a forced recovery has dropped the repository whose token created a fork, so the token of that fork is revoked", "token_id", next[0])
			after = next[0]
		}
		return false, err
	})
}
