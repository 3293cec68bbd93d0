package auth

import (
	"context"
	"errors"
	"time"

	"gitfleet/internal/support/status"
)

var errKeyExpired = status.Errorf(status.Unauthenticated, "a rotation of the secret expired the key of the token during the request")

// maxUnverifiedCount bounds the requests with an unknown key that wait for ConfirmKeys.
const maxUnverifiedCount = 32

// AuthenticateToken is authenticateNow, except that it refuses an unknown key only after ConfirmKeys,
// because a rotation that the node has missed may have introduced that key.
func (a *Authority) AuthenticateToken(ctx context.Context, token string) (Claims, error) {
	claims, err := a.authenticateNow(ctx, token)
	if !errors.Is(err, ErrInvalidToken) || a.ConfirmKeys == nil || !hasTokenPrefix(token) {
		return claims, err
	}
	defer a.unverifiedCount.Add(-1)
	if a.unverifiedCount.Add(1) > maxUnverifiedCount {
		return Claims{}, errOutdatedKeys
	}
	// ConfirmKeys has a timeout. An unauthenticated client must not cancel a poll of the peers that other requests await.
	if _, err := a.ConfirmKeys(context.WithoutCancel(ctx)); err != nil {
		return Claims{}, err
	}
	return a.authenticateNow(ctx, token)
}

// ConfirmTokenKey fails if the key of the token of an authenticated request has expired
// since, or may have. It follows the end of the body, which the client can delay. It ignores the token's own expiry.
func (a *Authority) ConfirmTokenKey(ctx context.Context, token string) error {
	if a.ConfirmKeys != nil {
		if _, err := a.ConfirmKeys(ctx); err != nil {
			return err
		}
	}
	if trusted := a.keys.Load().trusted; trusted != nil && !trusted.hasUsableKey(token) {
		return errOutdatedKeys
	}
	if !a.hasUsableKey(token) {
		return errKeyExpired
	}
	return nil
}

func (a *Authority) hasUsableKey(token string) bool {
	_, err := a.Verify(token, time.UnixMilli(a.Clock.GetEarliest()))
	return !errors.Is(err, ErrInvalidToken)
}
