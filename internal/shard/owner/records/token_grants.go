package records

import (
	"context"

	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/internal/cluster/router"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// A push is checked against the revocations of its own shard when it is applied. So the shard of a repository token
// lists the token's push_repos, as if its family id had obtained them, and forwards a revocation to their shards.
// A revocation that precedes the list is found by kernel.Leader.CheckTokenRepository.

func (l Leader) recordPushGrants(_ context.Context, call *shardapi.PushGrantsCall) (*actorapi.Empty, error) {
	var group errgroup.Group
	for _, repo := range call.Repos {
		group.Go(func() error {
			_, err := l.Propose(&catalog.Command{Derive: &catalog.TokenIssuance{Issuer: call.Token.FamilyID(), Derived: model.TokenID(repo), ExpiresAt: call.ExpiresAt}})
			return err
		})
	}
	return nil, group.Wait()
}

// forwardRevocation follows the log entry of call.
func (l Leader) forwardRevocation(ctx context.Context, call *shardapi.RevokeCall) error {
	if call.Token.Shard() != l.ShardID {
		return nil
	}
	repos, err := replica.QueryCatalog(l.Replica, func(c *catalog.Catalog) []model.TokenID {
		return c.ListDerivedTokens(call.Token.FamilyID(), model.TokenID{}, api.MaxPushRepoCount)
	})
	for _, repo := range repos {
		if err == nil && repo.Shard() != l.ShardID {
			_, err = router.Call(ctx, l.Router, shardapi.RevokeToken, &shardapi.RevokeCall{Shard: repo.Shard(), Token: call.Token, ExpiresAt: call.ExpiresAt})
		}
	}
	if err != nil {
		return status.Errorf(status.OutcomeUnknown, "revoke the token in the shards of its push_repos: %v", err)
	}
	return nil
}

func (l Leader) checkToken(ctx context.Context, call *shardapi.CheckTokenCall) (*actorapi.Empty, error) {
	return nil, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error { return kernel.CheckToken(c, call.Token) })
}
