package auth

import (
	"context"
	"errors"
	"time"

	"gitfleet/internal/support/status"
)

var errKeyExpired = status.Errorf(status.Unauthenticated, "a rotation of the secret expired the key of the token during the request")

// ConfirmTokenKey fails if the key of the token in the Authorization header of an authenticated request has expired
// since, or may have. It follows the end of the body, which the client can delay. It ignores the token's own expiry.
func (a *Authority) ConfirmTokenKey(ctx context.Context, authorization string) error {
	if a.ConfirmKeys != nil {
		if _, err := a.ConfirmKeys(ctx); err != nil {
			return err
		}
	}
	token, _ := ParseAuthorization(authorization)
	if trusted := a.keys.Load().trusted; trusted != nil && !trusted.hasUsableKey(token) {
		return errOutdatedKeys
	}
	if !a.hasUsableKey(token) {
		return errKeyExpired
	}
	return nil
}

func (a *Authority) hasUsableKey(token string) bool {
	_, err := a.Verify(token, time.Now())
	return !errors.Is(err, ErrInvalidToken)
}
