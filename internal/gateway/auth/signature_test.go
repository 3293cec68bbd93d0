package auth

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAuthority_Verify_rejectsEveryFlippedBit(t *testing.T) {
	authority := NewAuthority(testSecret)
	token := authority.Sign(Claims{Scope: RepositoryScope, Access: ReadAccess, Subject: "team/app", ExpiresAt: testTime.UnixMilli() + 1})
	prefix := token[:len(tokenPrefixes[0])]
	signed, err := encoding.DecodeString(token[len(prefix):])
	require.NoError(t, err)
	for bit := range 8 * len(signed) {
		edited := slices.Clone(signed)
		edited[bit/8] ^= 1 << (bit % 8)
		_, err := authority.Verify(prefix+encoding.EncodeToString(edited), testTime)
		require.ErrorIs(t, err, ErrInvalidToken, "bit %d", bit)
	}
}
