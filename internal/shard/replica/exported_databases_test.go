package replica

import (
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/storage/diskspace"
	"gitfleet/internal/support/knownbug"
	"gitfleet/internal/worker/repodb"
)

// sendsExportedVersion reports whether a source with freeBytes sends the exported file of a database whose version it has pruned since.
func sendsExportedVersion(t *testing.T, freeBytes int64) bool {
	const laterSeq = housekeeping.RecentVersionCount + 1
	r := newTestReplica(t, Config{DataDirectory: t.TempDir(), Disk: diskspace.NewFixedMonitor(freeBytes)}, catalog.MemoryStore{})
	version := createLocalRepository(t, r, model.NewRepoID(r.id))
	exported := writeDatabase(t, r.config.DataDirectory, version.Repo, version.Seq)
	defer r.beginExport()()
	r.retainExportedDatabase(version.Repo)
	laterDirectory := t.TempDir()
	writeDatabase(t, laterDirectory, version.Repo, laterSeq)
	require.NoError(t, os.Rename(repodb.GetPath(laterDirectory, version.Repo), repodb.GetPath(r.config.DataDirectory, version.Repo)))
	require.Error(t, repodb.Verify(r.config.DataDirectory, version))

	var sent []byte
	require.NoError(t, r.readDatabaseFile(t.Context(), version, r.GetCheckpoint().Index, laterSeq, func(content io.Reader) {
		var err error
		sent, err = io.ReadAll(content)
		require.NoError(t, err)
	}))
	return string(sent) == exported
}

func TestReadDatabaseFile_sendsTheExportedVersionFromALowDisk(t *testing.T) {
	require.True(t, sendsExportedVersion(t, diskspace.MinForExtents))
	isSent := sendsExportedVersion(t, diskspace.MinForExtents-1)
	knownbug.ExpectFailure(t, "a source with under 1 GiB free sends databases that have pruned the version of its snapshot", func(t require.TestingT) { require.True(t, isSent) })
}
