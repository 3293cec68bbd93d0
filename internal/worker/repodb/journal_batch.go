package repodb

import (
	"cmp"
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"gitfleet/internal/storage/durable"
	"gitfleet/internal/support/diskio"
)

// JournalBatch writes the journals of several databases, and syncs them together. Each write is durable
// only after Sync has succeeded. The zero value is empty. It is not safe for concurrent use.
type JournalBatch struct {
	// files stay open from their write until their sync, so the kernel reports each failed writeback to one of them.
	files []*os.File
}

// writeFile takes over file.
func (b *JournalBatch) writeFile(file *os.File, data []byte) error {
	b.files = append(b.files, file)
	return diskio.Write(filepath.Dir(file.Name()), func() error {
		_, err := file.Write(data)
		return err
	})
}

// Sync makes the content of the written files durable, and closes them. It must also follow a failed write.
//
// It first writes back all of them. The device then gets their data at once, and the first fdatasync
// commits the file system's journal for all. See journal/design/batched-checkpoints.md.
func (b *JournalBatch) Sync() (err error) {
	if len(b.files) > 1 {
		for _, flags := range []int{unix.SYNC_FILE_RANGE_WRITE, unix.SYNC_FILE_RANGE_WAIT_BEFORE} {
			for _, file := range b.files {
				err = cmp.Or(err, durable.SyncRange(file, 0, 0, flags)) // No later sync repeats this error.
			}
		}
	}
	for _, file := range b.files {
		err = cmp.Or(err, errors.Join(syncData(file), file.Close()))
	}
	b.files = nil
	return err
}

func syncData(file *os.File) error {
	return diskio.WriteAndWait(filepath.Dir(file.Name()), func() error { return os.NewSyscallError("fdatasync", unix.Fdatasync(int(file.Fd()))) })
}
