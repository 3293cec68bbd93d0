package auth

import (
	"context"
	"time"

	"gitfleet/internal/cluster/clock"
	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// authenticateAtClusterTime is AuthenticateRequest now. It accepts a token that is valid throughout the
// clock.Range, refuses one that is invalid throughout, and fails with status.Unavailable for any other.
func (a *Authority) authenticateAtClusterTime(ctx context.Context, token string) (Claims, error) {
	now, isCurrent := a.Clock.GetEstimate()
	if !isCurrent {
		// An invalid token does not wait for the clocks of peers, and neither does the admin token, which never expires.
		if claims, err := a.AuthenticateRequest(token, time.UnixMilli(now.Earliest)); err != nil || a.isValidAt(token, keyring.NoExpiry-1) {
			return claims, err
		}
		var err error
		if now, err = a.Clock.ReadTime(ctx); err != nil {
			return Claims{}, err
		}
	}
	claims, err := a.AuthenticateRequest(token, time.UnixMilli(now.Latest))
	if err != nil && !now.IsPrecise() && a.isValidAt(token, now.Earliest) {
		return Claims{}, clock.ErrImprecise
	}
	return claims, err
}

func (a *Authority) isValidAt(token string, unixMilliseconds int64) bool {
	_, err := a.Verify(token, time.UnixMilli(unixMilliseconds))
	return err == nil
}

// ReadIssueTime returns the time from which the lifetime of a new token counts, in Unix milliseconds. It needs
// a precise time, because a token that is valid for longer than MaxLifetime would outlast its revocation.
func (a *Authority) ReadIssueTime(ctx context.Context) (int64, error) {
	now, err := a.Clock.ReadTime(ctx)
	if err == nil && !now.IsPrecise() {
		err = clock.ErrImprecise
	}
	return now.Latest, err
}

// CheckExpiry fails if the token of a request that needs permission has expired since its authentication.
// Only a push has model.PushGracePeriod.
func (a *Authority) CheckExpiry(claims *Claims, permission Permission) error {
	deadline := claims.ExpiresAt
	if permission == Push {
		deadline += model.PushGracePeriod.Milliseconds()
	}
	if claims.ExpiresAt == 0 || a.Clock.GetEarliest() < deadline {
		return nil
	}
	return status.Errorf(status.Unauthenticated, "token %s expired during the request", claims.ID)
}
