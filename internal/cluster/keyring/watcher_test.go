package keyring

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSelectTrustedKeys(t *testing.T) {
	active, pending, expiring := UsableKey{[]byte("active"), NoExpiry}, UsableKey{[]byte("pending"), NoExpiry}, UsableKey{[]byte("expiring"), 1}
	type keys = []UsableKey
	for name, test := range map[string]struct {
		connectivity     Connectivity
		usable, expected keys
		isCurrent        bool
	}{
		"pending key":                   {Connected, keys{active, pending}, keys{active, pending}, true},
		"no active key":                 {Connected, keys{expiring}, keys{expiring}, false},
		"no key":                        {Connected, nil, nil, false},
		"disconnected":                  {Disconnected, keys{active}, keys{active}, true},
		"disconnected in an overlap":    {Disconnected, keys{active, expiring}, keys{active, expiring}, true},
		"disconnected with pending key": {Disconnected, keys{active, expiring, pending}, keys{pending}, false},
		"secret mismatch":               {SecretMismatch, keys{active}, nil, false},
	} {
		trusted, isCurrent := selectTrustedKeys(test.usable, test.connectivity)
		require.Equal(t, test.expected, trusted, name)
		require.Equal(t, test.isCurrent, isCurrent, name)
	}
}

// A node whose clock is ahead starts during an overlap. Only the cluster's time may end that for tokens.
func TestWatcher_dropsNoTokenKeyByTheWallClock(t *testing.T) {
	keys := New([]byte("old"))
	var clusterTime int64
	w := &Watcher{keyring: keys, getEarliestTime: func() int64 { return clusterTime }}
	expiresAt, retirements := time.Now().Add(-time.Hour).UnixMilli(), Retirements{}
	for _, kind := range Kinds {
		retirements[keys.GetNewestID(kind)] = expiresAt
		keys.AddKey(kind, time.Hour)
	}
	countKeys := func(now int64) []int {
		clusterTime = now
		w.SetRetirements(retirements)
		return []int{len(w.usable.Secrets), len(w.usable.AdminTokens), len(w.usable.PeerSecrets)}
	}
	require.Equal(t, []int{2, 2, 1}, countKeys(0), "the cluster's time is unknown")
	require.Equal(t, []int{2, 2, 2}, countKeys(expiresAt-1))
	require.Equal(t, []int{1, 1, 1}, countKeys(expiresAt))
}
