package chunkcache

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/support/pageset"
)

// mapping is the content and the block table of an extent in memory. The kernel reads an evicted
// page from the device again, so each page that was read is verified afterwards.
type mapping struct {
	data       []byte
	size       int64
	descriptor int
	// path and info describe the file at the time of the first verification.
	path  string
	info  os.FileInfo
	reads *pageset.Set
}

// mappedReads holds what the mappings of one Client have read since the last verification.
type mappedReads struct {
	mutex    sync.Mutex
	mappings []*mapping
	// err is the first failure of a verification.
	err error
}

func newMapping(file *os.File, size int64, unverified *mappedReads) (*mapping, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	length := chunkfile.GetTableEnd(size)
	data, err := unix.Mmap(int(file.Fd()), 0, int(length), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	descriptor := 0
	err = chunkfile.VerifyMapping(data, size)
	if err == nil {
		descriptor, err = unix.FcntlInt(file.Fd(), unix.F_DUPFD_CLOEXEC, 0)
	}
	if err != nil {
		_ = unix.Munmap(data) // It fails only for a range that is not mapped.
		return nil, err
	}
	m := &mapping{data: data, size: size, descriptor: descriptor, path: file.Name(), info: info}
	m.reads = pageset.New(data, &unverified.mutex, func() { unverified.mappings = append(unverified.mappings, m) })
	return m, nil
}

func (m *mapping) verifyReads() (err error) {
	m.reads.Drain(func(page int) {
		offset := int64(page) * pageset.PageBytes
		err = cmp.Or(err, chunkfile.VerifyMappedRange(m.data, m.size, offset, offset+pageset.PageBytes))
	})
	if err != nil {
		return fmt.Errorf("mapping of %s: %w", m.path, err)
	}
	// Only a repair writes to a complete file, and the damage may have been read before it.
	if m.hasOriginalTime() {
		return nil
	}
	if info, err := os.Stat(m.path); err == nil && os.SameFile(info, m.info) && !info.ModTime().Equal(m.info.ModTime()) {
		return fmt.Errorf("%s was modified while it was mapped", m.path)
	}
	return nil
}

// hasOriginalTime reports whether the file is known to have the modification time of info. It follows most calls
// of a worker, so it bypasses the runtime, whose monitor thread would wake at several times its cost.
func (m *mapping) hasOriginalTime() bool {
	var emptyPath byte
	var result unix.Statx_t
	_, _, errno := unix.RawSyscall6(unix.SYS_STATX, uintptr(m.descriptor), uintptr(unsafe.Pointer(&emptyPath)), unix.AT_EMPTY_PATH,
		unix.STATX_MTIME, uintptr(unsafe.Pointer(&result)), 0)
	return errno == 0 && time.Unix(result.Mtime.Sec, int64(result.Mtime.Nsec)).Equal(m.info.ModTime())
}

func (m *mapping) close() error { return errors.Join(unix.Munmap(m.data), unix.Close(m.descriptor)) }

func (r *mappedReads) verifyAll() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, m := range r.mappings {
		r.err = cmp.Or(r.err, m.verifyReads())
	}
	clear(r.mappings)
	r.mappings = r.mappings[:0]
	return r.err
}

// VerifyMappedReads fails if a read that was ever recorded in a result of GetMappedReads may have seen
// damage. Every value that was computed from a mapping must then be discarded. Mapping the extent
// through another File repairs it.
func (c *Client) VerifyMappedReads() error { return c.unverified.verifyAll() }

// OpenMapped is Open followed by Map, with one call to the node instead of two.
func (c *Client) OpenMapped(extent model.Extent) (*File, []byte, error) {
	f := &File{client: c, extent: extent}
	data, err := f.Map()
	if err != nil {
		_ = f.Close()
		return nil, nil, err
	}
	return f, data, nil
}

// Map loads and verifies the whole extent and returns a read-only mapping, which is valid until Close.
func (f *File) Map() ([]byte, error) {
	if f.extent.Size == 0 {
		return nil, nil
	}
	mapped := f.mapping.Load()
	if mapped == nil {
		request := loadRequest{End: chunkfile.CountChunks(f.extent.Size)}
		err := f.loadChunks(context.Background(), request, func() (err error) {
			if mapped = f.mapping.Load(); mapped == nil {
				mapped, err = newMapping(f.content.file, f.extent.Size, &f.client.unverified)
				f.mapping.Store(mapped)
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return mapped.data[:f.extent.Size], nil
}

// GetMappedReads returns the set in which the user of the result of Map records its reads.
func (f *File) GetMappedReads() *pageset.Set { return f.mapping.Load().reads }
