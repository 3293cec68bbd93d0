package catalogdb

import (
	"bytes"
	"context"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/storage/durable/durabletest"
)

// flushBlockingFS delays the output files of flushes and compactions until ctx ends. An import starts them in the
// background, and is durable through the log without them.
type flushBlockingFS struct {
	vfs.FS
	ctx context.Context
}

func (f flushBlockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-memtable-flush" || category == "pebble-compaction" {
		<-f.ctx.Done()
	}
	return f.FS.Create(name, category)
}

func TestShard_everyWriteIsDurable(t *testing.T) {
	db, err := openWithFileSystem(t.TempDir(), flushBlockingFS{vfs.Default, t.Context()})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	shard := db.GetShard(1)
	durabletest.RequireDurable(t, db.directory, func() error {
		return shard.Write(multiraft.Position{Index: 1}, maps.All(map[string][]byte{"key": []byte("value")}))
	})
	var stream bytes.Buffer
	require.NoError(t, shard.Export(&stream))
	durabletest.RequireDurable(t, db.directory, shard.Remove)
	importStream := func(target *Shard) {
		imported, err := target.ReadExport(&stream, func(string, []byte) {})
		require.NoError(t, err)
		durabletest.RequireDurable(t, db.directory, imported.Commit)
	}
	importStream(shard)
	source := openTestDB(t).GetShard(1)
	writeRows(t, source, 1, map[string][]byte{"key": make([]byte, maxBatchImportBytes)}) // This import is a table.
	require.NoError(t, source.Export(&stream))
	importStream(db.GetShard(2))
}
