package chunkfile

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// verificationLifetime is how long verified content is trusted to be still in the page cache.
const verificationLifetime = time.Second

// verification records when a range was last found intact, and the file's change time then.
type verification struct {
	at         time.Time
	changeTime unix.Timespec
}

type byteRange struct{ offset, length int64 }

// VerifyIfDue returns the file for a direct transfer of len(scratch) loaded
// bytes at offset. It verifies them first, unless it has done so within verificationLifetime and
// nothing has modified the file since. The result is valid until Release.
func (f *File) VerifyIfDue(scratch []byte, offset int64) (*os.File, error) {
	var stat unix.Stat_t
	if err := unix.Fstat(int(f.file.Fd()), &stat); err != nil {
		return nil, ErrDamaged
	}
	key, current := byteRange{offset, int64(len(scratch))}, verification{time.Now(), stat.Ctim}
	if value, found := f.verifications.Load(key); found {
		if last := value.(verification); last.changeTime == current.changeTime && current.at.Sub(last.at) < verificationLifetime {
			return f.file, nil
		}
	}
	if err := ReadVerified(f.file, f.size, scratch, offset); err != nil {
		return nil, err
	}
	f.verifications.Store(key, current)
	return f.file, nil
}

// Map returns the content in the page cache, which is valid until Release. The caller reads only what
// VerifyIfDue has just accepted, and expects a fault if the file is truncated or unreadable all the same.
func (f *File) Map() (_ []byte, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.mapping == nil {
		f.mapping, err = syscall.Mmap(int(f.file.Fd()), 0, int(f.size), syscall.PROT_READ, syscall.MAP_SHARED)
	}
	return f.mapping, os.NewSyscallError("mmap", err)
}
