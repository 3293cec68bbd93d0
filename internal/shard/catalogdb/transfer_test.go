package catalogdb

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/storage/durable/durabletest"
)

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func TestReadExport_keepsNoRowsInMemory(t *testing.T) {
	const rowCount, rowBytes = 128, 1 << 20
	db, err := Open(t.TempDir())
	require.NoError(t, err)
	defer db.Close()
	reader, writer := io.Pipe()
	defer reader.Close()
	go func() {
		for index := range rowCount {
			_, _ = writer.Write(msgp.AppendBytes(msgp.AppendString(nil, fmt.Sprintf("a%03d", index)), make([]byte, rowBytes)))
		}
		_, _ = writer.Write(msgp.AppendString(nil, ""))
		_ = writer.Close()
	}()
	initialBytes := measureHeapBytes()
	imported, err := db.GetShard(1).ReadExport(reader, func(string, []byte) {})
	require.NoError(t, err)
	require.Less(t, measureHeapBytes()-initialBytes, int64(rowCount*rowBytes/4))
	require.NoError(t, imported.Commit())
	require.Len(t, db.GetShard(1).Get("a127"), rowBytes)
}

func TestReadExport_startsTheWritebackOfALargeTable(t *testing.T) {
	const rowCount, rowBytes = 256, 64 << 10
	db, err := Open(t.TempDir())
	require.NoError(t, err)
	defer db.Close()
	var export []byte
	value := make([]byte, rowBytes)
	for index := range rowCount {
		_, _ = rand.Read(value) // It never fails.
		export = msgp.AppendBytes(msgp.AppendString(export, fmt.Sprintf("a%03d", index)), value)
	}
	totalBytes, maxDirtyBytes := durabletest.MeasureWrites(t, func() error {
		_, err := db.GetShard(1).ReadExport(bytes.NewReader(msgp.AppendString(export, "")), func(string, []byte) {})
		return err
	})
	require.GreaterOrEqual(t, totalBytes, rowCount*rowBytes)
	require.Less(t, maxDirtyBytes, 4*importWritebackBytes)
}
