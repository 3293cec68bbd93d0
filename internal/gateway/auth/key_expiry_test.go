package auth

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/keyring"
)

func TestAuthority_ConfirmTokenKey_dependsOnlyOnTheKey(t *testing.T) {
	oldKey := keyring.UsableKey{Secret: []byte("old"), ExpiresAt: keyring.NoExpiry}
	newKey := keyring.UsableKey{Secret: []byte("new"), ExpiresAt: keyring.NoExpiry}
	bothKeys := []keyring.UsableKey{newKey, oldKey}
	for name, test := range map[string]struct {
		confirmedKeys keyring.UsableKeys
		expectedErr   error
	}{
		"overlap":       {keyring.UsableKeys{Secrets: bothKeys}, nil},
		"ended overlap": {keyring.UsableKeys{Secrets: []keyring.UsableKey{newKey, {Secret: oldKey.Secret, ExpiresAt: 1}}}, errKeyExpired},
		"isolated node": {keyring.UsableKeys{Secrets: bothKeys, Trusted: &keyring.UsableKeys{Secrets: bothKeys[:1]}}, errOutdatedKeys},
	} {
		authority := NewAuthority(oldKey.Secret)
		expiredToken := authority.Sign(Claims{Scope: NamespaceScope, Access: WriteAccess, Subject: "team", ExpiresAt: 1})
		authority.ConfirmKeys = func(context.Context) (bool, error) {
			authority.SetKeys(test.confirmedKeys)
			return true, nil
		}
		require.Equal(t, test.expectedErr, authority.ConfirmTokenKey(t.Context(), expiredToken), name)
	}
}

func TestAuthority_AuthenticateToken_confirmsKeysBeforeRefusal(t *testing.T) {
	oldKeys := []keyring.UsableKey{{Secret: []byte("old"), ExpiresAt: keyring.NoExpiry}}
	newKeys := []keyring.UsableKey{{Secret: []byte("new"), ExpiresAt: keyring.NoExpiry}}
	for name, test := range map[string]struct {
		confirmedKeys           keyring.UsableKeys
		confirmErr, expectedErr error
	}{
		"no rotation":   {keyring.UsableKeys{AdminTokens: oldKeys}, nil, ErrInvalidToken},
		"new file":      {keyring.UsableKeys{AdminTokens: newKeys}, nil, nil},
		"old file":      {keyring.UsableKeys{AdminTokens: oldKeys, Trusted: &keyring.UsableKeys{AdminTokens: oldKeys}}, nil, errOutdatedKeys},
		"isolated node": {keyring.UsableKeys{AdminTokens: oldKeys}, context.DeadlineExceeded, context.DeadlineExceeded},
	} {
		authority := NewAuthority(oldKeys[0].Secret)
		authority.ConfirmKeys = func(context.Context) (bool, error) {
			authority.SetKeys(test.confirmedKeys)
			return true, test.confirmErr
		}
		_, err := authority.AuthenticateToken(t.Context(), DeriveAdminToken(newKeys[0].Secret))
		require.Equal(t, test.expectedErr, err, name)
	}
}

func TestAuthority_AuthenticateToken_boundsWaitingRequests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, confirmed := NewAuthority([]byte("old")), make(chan struct{})
		authority.ConfirmKeys = func(context.Context) (bool, error) {
			<-confirmed
			return true, nil
		}
		authenticateToken := func(token string) error {
			_, err := authority.AuthenticateToken(t.Context(), token)
			return err
		}
		unknownToken, results := DeriveAdminToken([]byte("new")), make(chan error)
		for range maxUnverifiedCount {
			go func() { results <- authenticateToken(unknownToken) }()
		}
		synctest.Wait()
		require.Equal(t, errOutdatedKeys, authenticateToken(unknownToken))
		require.Equal(t, ErrInvalidToken, authenticateToken("malformed"))
		require.NoError(t, authenticateToken(DeriveAdminToken([]byte("old"))))
		close(confirmed)
		for range maxUnverifiedCount {
			require.Equal(t, ErrInvalidToken, <-results)
		}
		require.Equal(t, ErrInvalidToken, authenticateToken(unknownToken))
	})
}
