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
