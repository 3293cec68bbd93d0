package auth

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckExpiry_refusesFromTheSameMillisecondAsAuthentication(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var authority Authority
		now := time.Now().UnixMilli()
		require.NoError(t, authority.CheckExpiry(&Claims{ExpiresAt: now + 1}, Read))
		require.ErrorContains(t, authority.CheckExpiry(&Claims{ExpiresAt: now}, Read), "expired during the request")
	})
}
