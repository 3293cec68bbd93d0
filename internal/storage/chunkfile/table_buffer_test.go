package chunkfile

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/tempfile"
)

func TestTableBuffer_moveTo_detectsALostPage(t *testing.T) {
	t.Parallel()
	table := tableBuffer{directory: t.TempDir()}
	require.NoError(t, table.addEntries(filetest.GenerateContent(maxBufferedTableBytes)))
	_, err := unix.Pwrite(table.overflow.GetDescriptor(), make([]byte, 4096), 0)
	require.NoError(t, err)
	require.ErrorIs(t, table.moveTo(io.Discard), tempfile.ErrDamaged)
}
