package catalogdb

import (
	"bytes"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"gitfleet/internal/support/prerequisite"
)

func TestShard_Write_outlastsFullDisk(t *testing.T) {
	prerequisite.SkipIfShort(t)
	directory := t.TempDir()
	var failureCount atomic.Int32
	db, err := openWithFileSystem(directory, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate) && failureCount.Add(-1) >= 0 {
			return unix.ENOSPC
		}
		return nil
	})))
	require.NoError(t, err)
	const writeCount = 4
	value := bytes.Repeat([]byte("v"), memTableBytes/3) // The writes also start new log files.
	for index := range uint64(writeCount) {
		failureCount.Store(2)
		writeRows(t, db.GetShard(1), index+1, map[string][]byte{fmt.Sprint(index): value})
		require.Negative(t, failureCount.Load())
	}
	require.NoError(t, db.Close())

	db, err = Open(directory)
	require.NoError(t, err)
	defer db.Close()
	for index := range writeCount {
		require.True(t, bytes.Equal(value, db.GetShard(1).Get(fmt.Sprint(index))), index)
	}
}

func TestShard_outlastsDescriptorExhaustion(t *testing.T) {
	var attemptCounts sync.Map // path -> *atomic.Int32
	var isExhausted atomic.Bool
	db, err := openWithFileSystem(t.TempDir(), errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isExhausted.Load() && (operation.Kind == errorfs.OpOpen || operation.Kind == errorfs.OpCreate) {
			if count, _ := attemptCounts.LoadOrStore(operation.Path, new(atomic.Int32)); count.(*atomic.Int32).Add(1)%2 == 1 {
				return unix.EMFILE
			}
		}
		return nil
	})))
	require.NoError(t, err)
	defer db.Close()
	isExhausted.Store(true)
	writeRows(t, db.GetShard(1), 1, map[string][]byte{"key": []byte("value")})
	require.NoError(t, db.pebble.Flush())
	require.Equal(t, "value", string(db.GetShard(1).Get("key")))
}
