package auth

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/keyring"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func TestAuthority_AuthenticateToken_waivesOnlyTheExpiryForAPushTicket(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		secret := []byte("secret")
		authority := NewAuthority(secret)
		claims := Claims{Scope: NamespaceScope, Access: WriteAccess, Subject: "team", ExpiresAt: time.Now().Add(time.Minute).UnixMilli()}
		token := authority.Sign(claims)
		claims.Subject = "other"
		otherToken := authority.Sign(claims)
		ticket, err := authority.IssuePushTicket(t.Context(), token, "/target")
		require.NoError(t, err)
		ctx := WithPushTicket(t.Context(), ticket, "/target")
		requireRefusal := func(ctx context.Context, token, description string) {
			_, err := authority.AuthenticateToken(ctx, token)
			require.Equal(t, status.Unauthenticated, status.GetCode(err), description)
		}

		time.Sleep(model.PushGracePeriod)
		accepted, err := authority.AuthenticateToken(ctx, token)
		require.NoError(t, err)
		require.Equal(t, "team", accepted.Subject)
		requireRefusal(t.Context(), token, "no ticket")
		requireRefusal(WithPushTicket(t.Context(), nil, "/target"), "malformed", "an empty ticket")
		requireRefusal(ctx, otherToken, "another token")
		requireRefusal(WithPushTicket(t.Context(), ticket, "/other"), token, "another target")
		_, err = authority.IssuePushTicket(ctx, token, "/target")
		require.Error(t, err, "a ticket yields another")

		authority.SetKeys(keyring.UsableKeys{Secrets: []keyring.UsableKey{{Secret: secret, ExpiresAt: time.Now().UnixMilli()}}})
		requireRefusal(ctx, token, "an expired key")
		authority.SetKeys(keyring.UsableKeys{Secrets: []keyring.UsableKey{{Secret: secret, ExpiresAt: keyring.NoExpiry}}})
		time.Sleep(2 * time.Minute)
		requireRefusal(ctx, token, "after the grace period")
	})
}
