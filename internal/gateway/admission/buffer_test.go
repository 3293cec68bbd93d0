package admission

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/status"
)

func TestBuffer_reportsALostPageAsRetryable(t *testing.T) {
	t.Parallel()
	content, buffer := filetest.GenerateContent(3<<20), &Buffer{pool: newTestPool(t)}
	defer buffer.Close()
	_, err := buffer.Write(content)
	require.NoError(t, err)
	_, err = unix.Pwrite(buffer.file.GetDescriptor(), make([]byte, 4096), 1<<20)
	require.NoError(t, err)

	actual, err := io.ReadAll(buffer.NewReader())
	require.Equal(t, status.Unavailable, status.GetCode(err))
	require.Equal(t, status.Unavailable, status.GetCode(NewReadError(0, err)))
	require.True(t, bytes.HasPrefix(content, actual))
}
