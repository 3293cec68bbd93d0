package node

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfig_chooseFeedMaxBytes_fitsTheDefaultToTheDisk(t *testing.T) {
	for diskBytes, expectedBytes := range map[int64]int64{0: 4 << 30, 2 << 30: 256 << 20, 1 << 40: 4 << 30} {
		require.Equal(t, expectedBytes, new(Config).chooseFeedMaxBytes(diskBytes))
	}
	require.EqualValues(t, 1<<30, (&Config{FeedMaxBytes: 1 << 30}).chooseFeedMaxBytes(2<<30))
}
