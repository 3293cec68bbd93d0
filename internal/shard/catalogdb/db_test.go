package catalogdb

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/cluster/multiraft"
)

func openTestDB(t *testing.T) *DB {
	db, err := Open(t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, db.Close()) })
	return db
}

func writeRows(t *testing.T, shard *Shard, index uint64, rows map[string][]byte) {
	require.NoError(t, shard.Write(multiraft.Position{Index: index}, maps.All(rows)))
}

func TestShard_importReplacesOnlyItsRows(t *testing.T) {
	for _, valueBytes := range []int{1, maxBatchImportBytes} { // The larger import is a table.
		requireImportReplacesRows(t, valueBytes)
	}
}

func requireImportReplacesRows(t *testing.T, valueBytes int) {
	source, destination := openTestDB(t).GetShard(255), openTestDB(t)
	writeRows(t, source, 9, map[string][]byte{"a\xff": make([]byte, valueBytes), "b": []byte("deleted later")})
	writeRows(t, source, 10, map[string][]byte{"b": nil})
	shard, neighbor := destination.GetShard(255), destination.GetShard(256)
	staleRows := map[string][]byte{}
	for index := range 2 * maxPointDeletions {
		staleRows[fmt.Sprint("stale", index)] = []byte("old")
	}
	writeRows(t, shard, 1, staleRows)
	writeRows(t, neighbor, 1, map[string][]byte{"other": []byte("kept")})

	var stream bytes.Buffer
	require.NoError(t, source.Export(&stream))
	_, err := shard.ReadExport(bytes.NewReader(stream.Bytes()[:stream.Len()-1]), func(string, []byte) {})
	require.Error(t, err, "a truncated stream is rejected")
	var visited []string
	imported, err := shard.ReadExport(&stream, func(key string, _ []byte) { visited = append(visited, key) })
	require.NoError(t, err)
	require.NoError(t, imported.Commit())

	position, err := shard.GetPosition()
	require.NoError(t, err)
	require.EqualValues(t, 10, position.Index)
	require.Equal(t, []string{"a\xff"}, visited)
	require.Len(t, maps.Collect(shard.Scan("a\xff", "a\xff")), 1)
	require.Empty(t, maps.Collect(shard.Scan("stale", "stale")))
	require.Equal(t, "kept", string(neighbor.Get("other")))
}

func TestOpen_setsDamagedCatalogAside(t *testing.T) {
	directory := t.TempDir()
	db, err := Open(directory)
	require.NoError(t, err)
	writeRows(t, db.GetShard(1), 1, map[string][]byte{"key": []byte("value")})
	require.NoError(t, db.Close())
	require.NoError(t, os.WriteFile(filepath.Join(db.directory, damageMarkerName), nil, 0o600))

	db, err = Open(directory)
	require.NoError(t, err)
	defer db.Close()
	require.Nil(t, db.GetShard(1).Get("key"))
	require.DirExists(t, db.directory+".damaged")
}

func TestOpen_keepsCatalogOfLaterVersion(t *testing.T) {
	for name, changeVersion := range map[string]func(*DB){
		"rows": func(db *DB) {
			require.NoError(t, db.pebble.Set([]byte(db.GetShard(1).prefix+positionKey), []byte{99}, nil))
		},
		"files": func(db *DB) {
			require.NoError(t, os.WriteFile(filepath.Join(db.directory, "marker.format-version.000099.099"), nil, 0o600))
		},
	} {
		directory := t.TempDir()
		db, err := Open(directory)
		require.NoError(t, err)
		writeRows(t, db.GetShard(1), 1, map[string][]byte{"key": []byte("value")})
		changeVersion(db)
		require.NoError(t, db.Close())
		_, err = Open(directory)
		require.ErrorContains(t, err, "version 99", name)
		require.ErrorContains(t, err, db.directory, name)
		require.NoDirExists(t, db.directory+".damaged", name)
	}
}
