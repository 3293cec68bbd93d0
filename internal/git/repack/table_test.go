package repack

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/status"
)

func TestMerger_checkTable_detectsALostRow(t *testing.T) {
	t.Parallel()
	m := &merger{table: []uint64{written, 12 << depthBits, dropped, 0, written + 1, 40 << depthBits}}
	require.NoError(t, m.checkTable(2))
	clear(m.table[:2])
	require.Equal(t, status.Inconsistent, status.GetCode(m.checkTable(2)))
}
