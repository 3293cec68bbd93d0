package auth

import (
	"context"
	"testing"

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
		require.Equal(t, test.expectedErr, authority.ConfirmTokenKey(t.Context(), "Bearer "+expiredToken), name)
	}
}
