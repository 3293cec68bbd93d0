package pagemap

import (
	"cmp"
	"errors"
	"io"
	"strconv"
	"sync"
	"sync/atomic"

	_ "github.com/mattn/go-sqlite3" // It has the functions that sqlite3vfs calls.
	"github.com/psanford/sqlite3vfs"
)

const vfsName = "pagemap"

// Content is an Image, a Transaction or a File.
type Content interface {
	io.ReaderAt
	GetSize() int64
}

// writableContent is a Transaction or a File.
type writableContent interface {
	io.WriterAt
	Truncate(size int64) error
}

var (
	registerVFS    = sync.OnceValue(func() error { return sqlite3vfs.RegisterVFS(vfsName, fileSystem{}) })
	mountedFiles   sync.Map // name -> *mountedFile
	lastFileNumber atomic.Uint64
)

// Mount makes content a file of SQLite while use runs. use opens name with the URI parameter
// vfsParameter, and without a journal. A failure to read or write content replaces the error of use.
func Mount(content Content, use func(name, vfsParameter string) error) error {
	if err := registerVFS(); err != nil {
		return err
	}
	name, file := strconv.FormatUint(lastFileNumber.Add(1), 10), &mountedFile{content: content}
	mountedFiles.Store(name, file)
	defer mountedFiles.Delete(name)
	err := use(name, "vfs="+vfsName)
	return cmp.Or(file.err, err)
}

// fileSystem implements sqlite3vfs.VFS. It has only the mounted files.
type fileSystem struct{}

func (fileSystem) Open(name string, flags sqlite3vfs.OpenFlag) (sqlite3vfs.File, sqlite3vfs.OpenFlag, error) {
	if file, found := mountedFiles.Load(name); found {
		return file.(*mountedFile), flags, nil
	}
	if flags&sqlite3vfs.OpenMainJournal != 0 {
		return &mountedFile{content: discardedJournal{}}, flags, nil
	}
	return nil, 0, sqlite3vfs.CantOpenError
}

// discardedJournal is the journal of the target of VACUUM INTO, which no pragma can turn off. A failed
// target is removed, so nothing is rolled back.
type discardedJournal struct{}

func (discardedJournal) ReadAt([]byte, int64) (int, error)         { return 0, io.EOF }
func (discardedJournal) WriteAt(data []byte, _ int64) (int, error) { return len(data), nil }
func (discardedJournal) Truncate(int64) error                      { return nil }
func (discardedJournal) GetSize() int64                            { return 0 }

func (fileSystem) Delete(string, bool) error                          { return nil }
func (fileSystem) Access(string, sqlite3vfs.AccessFlag) (bool, error) { return false, nil }
func (fileSystem) FullPathname(name string) string                    { return name }

// mountedFile implements sqlite3vfs.File for one connection.
type mountedFile struct {
	content Content
	// err is the first failure of content. SQLite reports only a code.
	err error
}

func (f *mountedFile) ReadAt(output []byte, offset int64) (int, error) {
	count, err := f.content.ReadAt(output, offset)
	if !errors.Is(err, io.EOF) {
		f.err = cmp.Or(f.err, err)
	}
	return count, err
}

func (f *mountedFile) WriteAt(data []byte, offset int64) (int, error) {
	count, err := f.content.(writableContent).WriteAt(data, offset)
	f.err = cmp.Or(f.err, err)
	return count, err
}

func (f *mountedFile) Truncate(size int64) error {
	err := f.content.(writableContent).Truncate(size)
	f.err = cmp.Or(f.err, err)
	return err
}

func (f *mountedFile) FileSize() (int64, error) { return f.content.GetSize(), nil }

func (*mountedFile) Close() error                                           { return nil }
func (*mountedFile) Sync(sqlite3vfs.SyncType) error                         { return nil }
func (*mountedFile) Lock(sqlite3vfs.LockType) error                         { return nil }
func (*mountedFile) Unlock(sqlite3vfs.LockType) error                       { return nil }
func (*mountedFile) CheckReservedLock() (bool, error)                       { return false, nil }
func (*mountedFile) SectorSize() int64                                      { return 0 }
func (*mountedFile) DeviceCharacteristics() sqlite3vfs.DeviceCharacteristic { return 0 }
