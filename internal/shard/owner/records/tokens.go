package records

import (
	"context"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/owner/kernel"
	"gitfleet/internal/shard/replica"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const DerivedTokenPageSize = 1024

func (s *Service) handleRevocations(host *multiraft.Host) {
	kernel.Handle(s.Feature, shardapi.RevokeToken, Leader.revokeToken)
	shardapi.ListUnrevokedShards.Handle(s.Config.Network.Mux(), func(ctx context.Context, call *shardapi.RevocationShards) (*shardapi.RevocationShards, error) {
		return s.listUnrevokedShards(ctx, host, call)
	})
}

func newRevocationCommand(call *shardapi.RevokeCall, shard model.ShardID) *catalog.Command {
	revocation := &catalog.Revocation{Token: call.Token, ExpiresAt: call.ExpiresAt, KeepsDerived: call.KeepsDerived, FailsIfKept: call.FailsIfKept, IncludesFamily: call.IncludesFamily}
	command := &catalog.Command{Revoke: revocation}
	if call.AuditShard == shard {
		command.Audit = call.Audit
	}
	return command
}

// checkRevocation reports whether call needs no log entry in the shard of l, and then returns its result.
// The caller confirms the leadership before it relies on that.
func checkRevocation(l *kernel.Leader, call *shardapi.RevokeCall) (isStored bool, err error) {
	command := newRevocationCommand(call, l.ShardID)
	err = l.Replica.ViewCatalog(func(c *catalog.Catalog) (err error) {
		isStored, err = c.CheckRevocation(command.Revoke, command.Audit != nil)
		// A namespace token that has a family obtains no tokens, and expires before the revocation of its family does.
		isStored = isStored || call.Token.Shard() == model.SystemShard && !call.Family.IsZero() && c.IsRevoked(call.Family)
		return err
	})
	return isStored, err
}

func (l Leader) revokeToken(ctx context.Context, call *shardapi.RevokeCall) (*actorapi.Empty, error) {
	if err := l.storeRevocation(ctx, call); err != nil {
		return nil, err
	}
	return nil, l.forwardRevocation(ctx, call)
}

func (l Leader) storeRevocation(ctx context.Context, call *shardapi.RevokeCall) error {
	if isStored, err := checkRevocation(&l.Leader, call); isStored {
		return l.ViewConfirmedCatalog(ctx, func(*catalog.Catalog) error { return err })
	}
	// A revoked token gets no further row, so the list of its derived tokens has to be complete first.
	if recovery, _ := replica.QueryCatalog(l.Replica, (*catalog.Catalog).GetPinRebuild); call.Token.Shard() == l.ShardID && recovery.MayLackPins() {
		return status.Errorf(status.Unavailable, "shard %d is restoring the lists of derived tokens after a forced recovery", l.ShardID)
	}
	if call.Token.Shard() == model.SystemShard {
		release, err := l.AcquireBroadcastSlot(ctx)
		if err != nil {
			return err
		}
		defer release()
	}
	_, err := l.Propose(newRevocationCommand(call, l.ShardID))
	return err
}

// listUnrevokedShards omits those of call.Shards that this node leads and that have the revocation. It wakes no group.
func (s *Service) listUnrevokedShards(ctx context.Context, host *multiraft.Host, call *shardapi.RevocationShards) (*shardapi.RevocationShards, error) {
	pending := new(shardapi.RevocationShards)
	var leaders []kernel.Leader
	for _, shard := range call.Shards {
		isStored := false
		l, err := s.Node.GetShardLeader(shard)
		if err == nil {
			isStored, err = checkRevocation(&l, &call.Revocation)
		}
		switch {
		case status.GetCode(err) == status.Unauthenticated:
			return nil, err
		case isStored:
			leaders = append(leaders, l)
		default:
			pending.Shards = append(pending.Shards, shard)
		}
	}
	_, err := s.ConfirmLeaders(ctx, host, leaders)
	return pending, err
}

func (l Leader) listDerivedTokens(ctx context.Context, call *shardapi.DerivedTokensCall) (*shardapi.TokenIDs, error) {
	tokens := new(shardapi.TokenIDs)
	return tokens, l.ViewConfirmedCatalog(ctx, func(c *catalog.Catalog) error {
		*tokens = c.ListDerivedTokens(call.Issuer, call.After, DerivedTokenPageSize)
		return nil
	})
}
