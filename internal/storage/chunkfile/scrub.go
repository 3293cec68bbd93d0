package chunkfile

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"gitfleet/internal/storage/durable"
)

// Scrub verifies every chunk as the device stores it and replaces the damaged ones. It takes
// one token of limiter for each chunk, and continues after a chunk that it cannot repair.
// It ends early if the file is removed.
func (f *File) Scrub(ctx context.Context, limiter *rate.Limiter) error {
	device, err := openDirect(f.Path())
	if err != nil {
		return err
	}
	defer device.close()
	var repairErr error
	buffer := make([]byte, min(f.size, ChunkBytes))
	for index := range CountChunks(f.size) {
		if err := limiter.Wait(ctx); err != nil || !f.IsLinked() {
			return err
		}
		// The page cache may hold an intact copy, so the replacement is unconditional.
		if f.verifyChunk(device, index, buffer) != nil {
			repairErr = cmp.Or(repairErr, f.replaceChunk(ctx, index))
		}
	}
	return cmp.Or(repairErr, f.scrubTrailer(device))
}

// scrubTrailer rewrites a damaged trailer from the copy that Open has verified.
func (f *File) scrubTrailer(device io.ReaderAt) error {
	_, _, err := readTrailer(device, f.getTrailerEnd())
	if err == nil && !bytes.Equal(readIDSuffix(device, f.fileSize), f.idSuffix) {
		err = errors.New("the extent id after the trailer has changed")
	}
	if err == nil {
		return nil
	}
	f.reportDamage(err)
	if _, err := durable.WriteAt(f.file, append(encodeTrailer(f.size, f.checksums), f.idSuffix...), GetTableEnd(f.size)); err != nil {
		return err
	}
	return durable.Sync(f.file)
}

// directReader bypasses the page cache, which would hide damage and lose pages that requests need.
type directReader struct {
	file *os.File
	// buffer is page-aligned, as O_DIRECT requires.
	buffer []byte
}

func openDirect(path string) (*directReader, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if errors.Is(err, unix.EINVAL) { // The file system has no direct I/O.
		file, err = os.Open(path)
	}
	if err != nil {
		return nil, err
	}
	buffer, err := unix.Mmap(-1, 0, ChunkBytes+blockBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		file.Close()
		return nil, os.NewSyscallError("mmap", err)
	}
	return &directReader{file: file, buffer: buffer}, nil
}

// ReadAt implements io.ReaderAt for at most ChunkBytes.
func (r *directReader) ReadAt(output []byte, offset int64) (int, error) {
	headBytes := int(offset % blockBytes)
	end := headBytes + len(output)
	count, err := r.file.ReadAt(r.buffer[:(end+blockBytes-1)&^(blockBytes-1)], offset-int64(headBytes))
	if count < end {
		return 0, err
	}
	return copy(output, r.buffer[headBytes:]), nil
}

func (r *directReader) close() {
	r.file.Close()
	_ = unix.Munmap(r.buffer) // It fails only for a range that is not mapped.
}
