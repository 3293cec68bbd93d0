package health

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/support/prerequisite"
)

func TestFileProbe_measuresTheWaitForEachBlock(t *testing.T) {
	prerequisite.SkipIfShort(t)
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

func TestFileProbe_stallsOnAFileWhoseWritesHang(t *testing.T) {
	path := filepath.Join(t.TempDir(), "database")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	defer durabletest.BlockWrites(t, path)()
	probe, finished := NewFileProbe(), make(chan struct{}, 1)
	go func() {
		probe.runOperation(t.Context(), func() { probe.readFile(t.Context(), path) })
		finished <- struct{}{}
	}()
	// The stall is far above any delay of a busy machine.
	require.Eventually(t, func() bool { return len(finished) > 0 || probe.GetStall() >= 30*time.Second }, time.Minute, 10*time.Millisecond)
	knownbug.ExpectFailure(t, "no probe detects a file whose writes alone hang", func(t require.TestingT) {
		require.GreaterOrEqual(t, probe.GetStall(), minFaultStall)
	})
}
