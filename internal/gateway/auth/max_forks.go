package auth

import (
	"slices"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// maxForkLimitCount bounds the limits in a token. The last one is reserved for api.DefaultMaxForks.
const maxForkLimitCount = 8

func (c *Claims) hasForkLimit() bool { return !c.ForkLimit.Token.IsZero() }

// ListForkLimits returns the limits against which a fork by the token counts, highest first.
func (c *Claims) ListForkLimits() []model.ForkCountLimit {
	if !c.hasForkLimit() {
		return nil
	}
	return append(slices.Clip(c.OuterForkLimits), c.ForkLimit)
}

func (c *Claims) addForkLimit(limit model.ForkCountLimit) {
	c.OuterForkLimits, c.ForkLimit = c.ListForkLimits(), limit
}

// CheckMaxForks fails unless c may request a token with maxForks.
func (c *Claims) CheckMaxForks(maxForks int64) error {
	switch ownLimit := int64(c.ForkLimit.MaxForks); {
	case maxForks < 0 || maxForks > api.MaxMaxForks:
		return status.Errorf(status.Invalid, "max_forks is %d: expected 0 to %d", maxForks, api.MaxMaxForks)
	case !c.hasForkLimit():
	case maxForks > ownLimit:
		return status.Errorf(status.Forbidden, "max_forks is %d, which exceeds that of the caller's token, %d", maxForks, ownLimit)
	case maxForks < ownLimit && len(c.ListForkLimits()) >= maxForkLimitCount-1:
		return status.Errorf(status.Invalid, "max_forks has been lowered %d times since the first token: omit it", len(c.OuterForkLimits))
	}
	return nil
}

// LimitForks gives c, a new token, the limits of its issuer and, unless it is nil, maxForks. A limit that is not below
// the issuer's is omitted, because every fork that counts against it also counts against the issuer's.
func (c *Claims) LimitForks(issuer *Claims, maxForks *int64) {
	if c.Scope != RepositoryScope || c.Access != WriteAccess {
		return
	}
	c.ForkLimit, c.OuterForkLimits = issuer.ForkLimit, issuer.OuterForkLimits
	if maxForks != nil && (!c.hasForkLimit() || *maxForks < int64(c.ForkLimit.MaxForks)) {
		c.addForkLimit(model.ForkCountLimit{Token: c.ID, MaxForks: uint32(*maxForks)})
	}
}
