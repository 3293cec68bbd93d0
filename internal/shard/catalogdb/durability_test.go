package catalogdb

import (
	"bytes"
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
	"gitfleet/internal/storage/durable/durabletest"
)

func TestShard_everyWriteIsDurable(t *testing.T) {
	db := openTestDB(t)
	shard := db.GetShard(1)
	durabletest.RequireDurable(t, db.directory, func() error {
		return shard.Write(multiraft.Position{Index: 1}, maps.All(map[string][]byte{"key": []byte("value")}))
	})
	var stream bytes.Buffer
	require.NoError(t, shard.Export(&stream))
	durabletest.RequireDurable(t, db.directory, shard.Remove)
	imported, err := shard.ReadExport(&stream, func(string, []byte) {})
	require.NoError(t, err)
	durabletest.RequireDurable(t, db.directory, imported.Commit)
}
