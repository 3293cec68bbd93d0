package wal

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOpen_readOnlyChangesNoFile(t *testing.T) {
	source := openLog(t, t.TempDir())
	location := source.writeBatch(t, "a")[0]
	require.NoError(t, source.Close())
	// A node removes both a spare file and a segment with a damaged header.
	for _, name := range []string{"0" + spareSuffix, "ffff" + segmentSuffix} {
		require.NoError(t, os.WriteFile(filepath.Join(source.directory, name), []byte("damaged"), 0o600))
	}
	before, err := os.ReadDir(source.directory)
	require.NoError(t, err)

	config := Config{Directory: source.directory, IsReadOnly: true, OnRecord: func(Location, []byte) error { return nil }, OnCorruption: func(uint64) {}}
	log, err := Open(config)
	require.NoError(t, err)
	defer log.Close()
	record, err := log.Read(location)
	require.NoError(t, err)
	require.Equal(t, "a", string(record))
	after, err := os.ReadDir(source.directory)
	require.NoError(t, err)
	require.Equal(t, before, after)

	config.Directory = filepath.Join(source.directory, "absent")
	_, err = Open(config)
	require.ErrorIs(t, err, os.ErrNotExist)
}
