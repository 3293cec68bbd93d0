package catalogdb

import (
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"gitfleet/internal/support/threads"
)

// observeBackgroundJobs makes each flush and compaction a blocking call. They compute and write for up to seconds without a pause.
func observeBackgroundJobs(listener *pebble.EventListener) {
	listener.FlushBegin = func(pebble.FlushInfo) { threads.BeginBlockingCall() }
	listener.FlushEnd = func(pebble.FlushInfo) { threads.EndBlockingCall() }
	listener.CompactionBegin = func(pebble.CompactionInfo) { threads.BeginBlockingCall() }
	listener.CompactionEnd = func(pebble.CompactionInfo) { threads.EndBlockingCall() }
}

// blockingFS makes Pebble's syncs and removals blocking calls. Pebble runs them on goroutines of its own.
type blockingFS struct{ vfs.FS }

func wrapFile(file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return blockingFile{file}, nil
}

func (f blockingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(f.FS.Create(name, category))
}

func (f blockingFS) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return wrapFile(f.FS.ReuseForWrite(oldName, newName, category))
}

func (f blockingFS) OpenDir(name string) (vfs.File, error) { return wrapFile(f.FS.OpenDir(name)) }

func (f blockingFS) Remove(name string) error {
	return threads.RunBlockingCall(func() error { return f.FS.Remove(name) })
}

func (f blockingFS) Unwrap() vfs.FS { return f.FS }

type blockingFile struct{ vfs.File }

func (f blockingFile) Sync() error { return threads.RunBlockingCall(f.File.Sync) }

func (f blockingFile) SyncData() error { return threads.RunBlockingCall(f.File.SyncData) }
