package keyring

import (
	"testing"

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
