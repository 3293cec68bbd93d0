package chunkcache

import (
	"context"
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkfile"
)

const (
	// A mapping in use is verified again after minVerificationInterval, or later if that keeps
	// the work below verifiedBytesPerSecond, which takes about 0.05% of a core.
	minVerificationInterval = time.Second
	verifiedBytesPerSecond  = 4 << 20
)

// mapping is the content and the block table of an extent in memory. Unlike a read, an access to
// it is not verified, and the kernel reads an evicted page from the device again.
type mapping struct {
	data []byte
	size int64
	// path and info describe the file at the time of the first verification.
	path string
	info os.FileInfo

	mutex      sync.Mutex
	verifiedAt time.Time
}

func newMapping(file *os.File, size int64) (*mapping, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	length := chunkfile.GetTableEnd(size)
	data, err := unix.Mmap(int(file.Fd()), 0, int(length), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	if err := chunkfile.VerifyMapping(data, size); err != nil {
		_ = unix.Munmap(data) // It fails only for a range that is not mapped.
		return nil, err
	}
	return &mapping{data: data, size: size, path: file.Name(), info: info, verifiedAt: time.Now()}, nil
}

// verifyContent does nothing if the last verification is more recent than maxAge.
func (m *mapping) verifyContent(maxAge time.Duration) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.verifiedAt) < maxAge {
		return nil
	}
	if err := chunkfile.VerifyMapping(m.data, m.size); err != nil {
		return fmt.Errorf("mapping of %s: %w", m.path, err)
	}
	// Only a repair writes to a complete file, and the damage may have been read before it.
	if info, err := os.Stat(m.path); err == nil && os.SameFile(info, m.info) && !info.ModTime().Equal(m.info.ModTime()) {
		return fmt.Errorf("%s was modified while it was mapped", m.path)
	}
	m.verifiedAt = time.Now()
	return nil
}

// OpenMapped is Open followed by Map, with one call to the node instead of two.
func (c *Client) OpenMapped(extent model.Extent) (*File, []byte, error) {
	f := &File{node: c.node, extent: extent}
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
				mapped, err = newMapping(f.content.file, f.extent.Size)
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

// VerifyMapping fails if the result of Map has changed. Every value that was computed from the
// mapping must then be discarded. Mapping the extent through another File repairs it.
func (f *File) VerifyMapping() error { return f.mapping.Load().verifyContent(0) }

// VerifyMappingIfDue is VerifyMapping at a bounded rate.
func (f *File) VerifyMappingIfDue() error {
	return f.mapping.Load().verifyContent(max(minVerificationInterval, time.Duration(f.extent.Size/verifiedBytesPerSecond)*time.Second))
}
