package repodb

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

func TestLoad_flippedHighVersionBitIsCorrupt(t *testing.T) {
	h := newHistory(t, 1, 5, 20, 5)
	require.NoError(t, h.checkpoint(1, 5))
	intact := h.readFile()
	for bit := 4; bit < 32; bit++ {
		damaged := slices.Clone(intact)
		binary.BigEndian.PutUint32(damaged[60:], binary.BigEndian.Uint32(intact[60:])^1<<bit)
		h.writeFile(damaged)
		require.NoError(t, CheckSchemaVersion(h.directory, h.repo), "bit %d", bit)
		require.Equal(t, status.Corrupt, status.GetCode(h.compareVersion(5)), "bit %d", bit)
		require.Equal(t, status.Corrupt, status.GetCode(h.verify(5)), "bit %d", bit)
	}
}
