package health

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFileProbe_measuresTheWaitForEachBlock(t *testing.T) {
	path := filepath.Join(t.TempDir(), "fifo")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	writer, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer writer.Close()
	probe := NewFileProbe()
	probe.RequestRead(path + ".missing")
	probe.RequestRead(path)
	go probe.Run(t.Context())
	for range 2 {
		require.Eventually(t, func() bool { return probe.GetStall() >= 2*tickInterval }, time.Minute, time.Millisecond)
		require.Eventually(t, func() bool {
			_, err := writer.Write([]byte{0})
			return err == nil && probe.GetStall() == 0
		}, time.Minute, 10*time.Millisecond)
	}
}
