package repodb

import (
	"cmp"
	"context"
	"os"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
)

// The node reads a database into the page cache before a worker reads it: a page counts against the
// cgroup that read it first, and a worker's cgroup has room for very few.
const (
	// maxPrefetchBytes covers a database without chunk rows, of which an activation reads none.
	maxPrefetchBytes = 4 << 20
	// A file below minCheckpointPrefetchBytes fits in a worker's cgroup. One above maxCheckpointPrefetchBytes
	// could evict its own start from the page cache.
	minCheckpointPrefetchBytes, maxCheckpointPrefetchBytes = 32 << 20, 1 << 30
	// readaheadBytes is the kernel's default limit for one FADV_WILLNEED.
	readaheadBytes = 128 << 10
	// maxPendingPrefetchBytes bounds the reads that a sync of the Raft log can wait behind.
	maxPendingPrefetchBytes = 4 << 20
)

// Prefetch starts reading a database for an activation, if it exists.
func Prefetch(dataDirectory string, repo model.RepoID) {
	if descriptor, err := openForReading(GetPath(dataDirectory, repo)); err == nil {
		_ = unix.Fadvise(descriptor, 0, maxPrefetchBytes, unix.FADV_WILLNEED)
		_ = unix.Close(descriptor)
	}
}

// PrefetchForCheckpoint starts reading a large database, which Checkpoint would otherwise read from the
// disk in each of its passes. It ignores errors, which Checkpoint reports.
func PrefetchForCheckpoint(ctx context.Context, dataDirectory string, repo model.RepoID) {
	info, err := os.Stat(GetPath(dataDirectory, repo))
	if err != nil || info.Size() < minCheckpointPrefetchBytes || info.Size() > maxCheckpointPrefetchBytes {
		return
	}
	_ = withReader(dataDirectory, repo, 0, func(r *reader) error {
		firstCursor, err := r.findFirstCursor(r.getTableSeq())
		if err != nil {
			return err
		}
		omitsEvents, err := r.shouldOmitEvents(firstCursor)
		for offset := int64(0); offset < r.fileSize && !omitsEvents && err == nil; offset += readaheadBytes {
			_ = unix.Fadvise(int(r.source), offset, readaheadBytes, unix.FADV_WILLNEED)
			_, err = r.source.ReadAt(make([]byte, 1), max(offset-maxPendingPrefetchBytes, 0)) // It waits for that page.
			err = cmp.Or(err, ctx.Err())
		}
		return err
	})
}
