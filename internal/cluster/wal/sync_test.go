package wal

import (
	"syscall"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
)

func TestLog_Sync_isDurableWithAsynchronousIO(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "a")
	log.needsAsyncSync = func() bool { return true }
	writeRecord := func() error {
		log.Append(nil, []byte("b"))
		_, err := log.Sync()
		return err
	}
	for range 2 {
		durabletest.RequireDurable(t, log.directory, writeRecord)
	}
	if log.asyncSyncer != nil {
		log.asyncSyncer.requests[0].command = 1000 // The kernel refuses it, as it does a sync before Linux 4.18.
		durabletest.RequireDurable(t, log.directory, writeRecord)
	}
	require.NoError(t, log.Close())

	require.EqualValues(t, 64, unsafe.Sizeof(aioRequest{}))
	require.ErrorIs(t, aioEvent{result: -int64(syscall.EIO)}.getError(), syscall.EIO)
}

func TestLog_Sync_writesTheBatchAgainAfterAFailedAsynchronousSync(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.needsAsyncSync = func() bool { return true }
	log.writeBatch(t, "a")
	location := log.Append(nil, []byte("b"))
	restoreSyncs := durabletest.FailSyncs(t)
	offset, err := log.Sync()
	restoreSyncs()
	require.ErrorIs(t, err, syscall.EIO)
	require.Equal(t, location.Offset, offset)

	durabletest.RequireDurable(t, log.directory, func() error {
		offset, err = log.Sync()
		return err
	})
	require.Equal(t, location.GetEnd(), offset)
	require.NoError(t, log.Close())
}

func TestLog_Sync_asynchronouslySyncsNewAndRecycledSegments(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.needsAsyncSync = func() bool { return true }
	for range 4 {
		location := log.Append(nil, make([]byte, testSegmentBytes))
		durabletest.RequireDurable(t, log.directory, func() error {
			_, err := log.Sync()
			return err
		})
		log.Truncate(location.Offset)
		require.NoError(t, log.ReleaseSegments())
	}
	require.NoError(t, log.Close())
}
