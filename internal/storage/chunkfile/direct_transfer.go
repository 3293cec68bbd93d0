package chunkfile

import (
	"os"
	"syscall"
)

// VerifyRange verifies len(scratch) loaded bytes at offset, and returns the file for a direct
// transfer of them. The result is valid until Release.
func (f *File) VerifyRange(scratch []byte, offset int64) (*os.File, error) {
	if err := ReadVerified(f.file, f.size, scratch, offset); err != nil {
		return nil, err
	}
	return f.file, nil
}

// Map returns the content in the page cache, which is valid until Release. The caller reads only what
// VerifyRange has just accepted, and expects a fault if the file is truncated or unreadable all the same.
func (f *File) Map() (_ []byte, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.mapping == nil {
		f.mapping, err = syscall.Mmap(int(f.file.Fd()), 0, int(f.size), syscall.PROT_READ, syscall.MAP_SHARED)
	}
	return f.mapping, os.NewSyscallError("mmap", err)
}
