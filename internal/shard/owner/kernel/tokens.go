package kernel

import (
	"context"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
)

var ErrRestoringRevocations = status.Errorf(status.Unavailable, "the revocations of namespace tokens are being restored after a forced recovery")

// CheckTargetToken fails if the token of target was revoked, by itself or with its family.
func CheckTargetToken(c *catalog.Catalog, target *shardapi.Target) error {
	return CheckTokenAndFamily(c, target.TokenID, target.TokenFamily)
}

// CheckTokenAndFamily is CheckTargetToken for a call without a target. A namespace token can have a family too.
func CheckTokenAndFamily(c *catalog.Catalog, token, family model.TokenID) error {
	if err := CheckToken(c, token); err != nil {
		return err
	}
	err := CheckToken(c, family)
	if status.GetCode(err) == status.Unauthenticated {
		return status.Errorf(status.Unauthenticated, "token %s was revoked with the namespace token from which it was derived", token)
	}
	return err
}

// RequireToken makes command fail if the token of target is revoked before the command is applied.
func (l Leader) RequireToken(command *catalog.Command, target *shardapi.Target) *catalog.Command {
	for _, token := range [...]model.TokenID{target.TokenID, target.TokenFamily} {
		if !token.IsZero() && !slices.Contains(command.Tokens, token) {
			command.Tokens = append(command.Tokens, token)
		}
	}
	return command
}

func CheckToken(c *catalog.Catalog, token model.TokenID) error {
	switch {
	case token.IsZero():
	case c.IsRevoked(token):
		return catalog.NewRevokedError(token)
	case token.Shard() == model.SystemShard && c.GetPinRebuild().Phase == catalog.RestoringRevocations:
		return ErrRestoringRevocations
	}
	return nil
}

// CheckTokenRepository fails if a repository token that uses another repository has been revoked, which
// only the shard of its own repository records, or if its own repository is gone. If another repository
// token passed the grant on by forking, the repository of that token must exist too.
func (l Leader) CheckTokenRepository(ctx context.Context, target *shardapi.Target) error {
	holder := target.TokenID
	for home := target.TokenRepository; home != nil; {
		record, err := l.Router.Get(ctx, *home)
		if code := status.GetCode(err); code == status.NotFound || code == status.Forbidden {
			return status.Errorf(status.Forbidden, "the token no longer opens %s, because the grant belongs to repository %s, which was deleted", target.Name, home.Name)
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
