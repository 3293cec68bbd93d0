package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/knownbug"
)

// A segment with a damaged header is reported to OnCorruption instead, and the node starts.
func TestOpen_knownIssueFailsForASegmentWithADamagedInode(t *testing.T) {
	log := openLog(t, t.TempDir())
	log.writeBatch(t, "a")
	path := log.active.path
	require.NoError(t, log.Close())
	restore := durabletest.FailLookups(t, path)
	reopened, err := Open(Config{Directory: log.directory, SegmentBytes: testSegmentBytes, OnRecord: func(Location, []byte) error { return nil }, OnCorruption: func(uint64) {}})
	restore()
	if err == nil {
		require.NoError(t, reopened.Close())
	}
	knownbug.ExpectFailure(t, "a node whose log has a damaged inode does not start", func(t require.TestingT) { require.NoError(t, err) })
}
