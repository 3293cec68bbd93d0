package catalog

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

const keptDerivedTokens numberRow = 1

func (c *Catalog) revokeToken(revocation *Revocation) error {
	if revocation.IncludesFamily {
		_ = c.revokeToken(&Revocation{Token: revocation.Token.FamilyID(), ExpiresAt: revocation.ExpiresAt}) // Only FailsIfKept fails.
	}
	key := revocationTable + string(revocation.Token[:])
	if stored := getRow[numberRow](&c.overlay, key); stored != nil {
		if revocation.FailsIfKept && *stored == keptDerivedTokens {
			return newKeptTokensError(revocation.Token)
		}
		return nil
	}
	row := new(numberRow)
	if revocation.KeepsDerived {
		*row = keptDerivedTokens
	}
	c.insertRow(key, row)
	c.hasRevocations = true
	c.scheduleExpiry(revocation.ExpiresAt, key)
	return nil
}

func newKeptTokensError(token model.TokenID) error {
	return status.Errorf(status.Unauthenticated, "token %s was revoked with keep_derived, so only the admin token can revoke its derived tokens", token)
}

// CheckRevocation reports whether a command with revocation would change nothing, and returns the error that it would have.
// isAudited is set if the command has an audit record.
func (c *Catalog) CheckRevocation(revocation *Revocation, isAudited bool) (isStored bool, err error) {
	switch {
	case !c.IsRevoked(revocation.Token), revocation.IncludesFamily && !c.IsRevoked(revocation.Token.FamilyID()):
		return false, nil
	case revocation.FailsIfKept && c.getNumber(revocationTable+string(revocation.Token[:])) == uint64(keptDerivedTokens):
		return true, newKeptTokensError(revocation.Token)
	}
	return !isAudited || !c.isFirstRevocationOfKeptTokens(revocation), nil
}

// IsRevoked reports whether token was revoked in this shard.
func (c *Catalog) IsRevoked(token model.TokenID) bool {
	return c.hasRevocations && getRow[numberRow](&c.overlay, revocationTable+string(token[:])) != nil
}

// NewRevokedError returns the error of a request with a revoked token.
func NewRevokedError(token model.TokenID) error {
	return status.Errorf(status.Unauthenticated, "token %s was revoked", token)
}

// recordTokenIssuance refuses a revoked issuer, so the list of its derived tokens is final after its revocation.
func (c *Catalog) recordTokenIssuance(issuance *TokenIssuance) error {
	if c.IsRevoked(issuance.Issuer) {
		return NewRevokedError(issuance.Issuer)
	}
	key := tokenIssuanceTable + string(issuance.Issuer[:]) + string(issuance.Derived[:])
	c.putRow(key, new(numberRow))
	c.scheduleExpiry(issuance.ExpiresAt, key)
	return nil
}

// ListDerivedTokens returns, in order, up to limit tokens that issuer obtained and that sort after the given one.
func (c *Catalog) ListDerivedTokens(issuer, after model.TokenID, limit int) (tokens []model.TokenID) {
	for suffix := range scanRows[numberRow](&c.overlay, tokenIssuanceTable+string(issuer[:]), string(after[:])+"\x00") {
		tokens = append(tokens, model.TokenID([]byte(suffix)))
		if len(tokens) == limit {
			break
		}
	}
	return tokens
}

// checkTokens fails if one of command.Tokens is revoked. A batch of pushes is then stale, so
// that each push is admitted again by itself.
func (c *Catalog) checkTokens(command *Command) error {
	index := slices.IndexFunc(command.Tokens, c.IsRevoked)
	switch {
	case index < 0:
		return nil
	case command.Commit != nil:
		return ErrStale
	}
	return NewRevokedError(command.Tokens[index])
}
