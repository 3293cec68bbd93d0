package pagemap

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"gitfleet/internal/support/diskio"
)

// blockBytes aligns appended pages, so that they share no block of the device with committed bytes.
const blockBytes = 4 << 10

// Transaction is a changed image. Its pages are invisible to readers of the file until Commit.
// The caller excludes other writers of the file.
type Transaction struct {
	file     *os.File
	pages    *File
	pageSize int64
	// fileOffsets locates each page of the image.
	fileOffsets []int64
	// The transaction has appended the bytes [start, end) to a file of initialSize bytes.
	initialSize, start, end int64
}

// Begin starts a change of image, which is that of file and has pages of pageSize bytes. At least
// blockBytes zeros separate the new pages from the fileSize bytes of the file.
func Begin(file *os.File, fileSize int64, image *Image, pageSize int64) (*Transaction, error) {
	start := (fileSize + 2*blockBytes - 1) &^ (blockBytes - 1)
	t := &Transaction{
		file: file, pages: NewFile(file, fileSize), pageSize: pageSize,
		fileOffsets: make([]int64, image.size/pageSize), initialSize: fileSize, start: start, end: start,
	}
	for page := range t.fileOffsets {
		t.fileOffsets[page], _ = image.locateBytes(int64(page) * pageSize)
	}
	// Commit changes the header of the file, which must not change that of the image.
	firstPage := make([]byte, pageSize)
	if _, err := image.ReadAt(firstPage, 0); err != nil {
		return nil, err
	}
	_, err := t.WriteAt(firstPage, 0)
	return t, err
}

// GetSize returns the size of the image.
func (t *Transaction) GetSize() int64 { return int64(len(t.fileOffsets)) * t.pageSize }

// GetFileSize returns the size of the file, with all pages that no longer belong to the image.
func (t *Transaction) GetFileSize() int64 { return t.end }

// ReadAt implements io.ReaderAt.
func (t *Transaction) ReadAt(output []byte, offset int64) (int, error) {
	return readLocated(t.file, t.GetSize(), t.locateBytes, output, offset)
}

func (t *Transaction) locateBytes(offset int64) (fileOffset, length int64) {
	return t.fileOffsets[offset/t.pageSize] + offset%t.pageSize, t.pageSize - offset%t.pageSize
}

// WriteAt implements io.WriterAt for one whole page.
func (t *Transaction) WriteAt(data []byte, offset int64) (int, error) {
	if int64(len(data)) != t.pageSize || offset%t.pageSize != 0 {
		return 0, fmt.Errorf("a write of %d bytes at offset %d is not a page of %d bytes", len(data), offset, t.pageSize)
	}
	page := int(offset / t.pageSize)
	for len(t.fileOffsets) <= page {
		t.fileOffsets = append(t.fileOffsets, t.allocatePage())
	}
	if t.fileOffsets[page] < t.start {
		t.fileOffsets[page] = t.allocatePage()
	}
	return t.pages.WriteAt(data, t.fileOffsets[page])
}

func (t *Transaction) allocatePage() (fileOffset int64) {
	t.end += t.pageSize
	return t.end - t.pageSize
}

// Truncate removes the pages of the image from the offset size.
func (t *Transaction) Truncate(size int64) error {
	t.fileOffsets = t.fileOffsets[:min(size, t.GetSize())/t.pageSize]
	return nil
}

func (t *Transaction) encodeMap() []byte {
	encoded := binary.BigEndian.AppendUint64(make([]byte, 4), uint64(t.GetSize()))
	for page, fileOffset := range t.fileOffsets {
		if page == 0 || fileOffset != t.fileOffsets[page-1]+t.pageSize {
			encoded = binary.BigEndian.AppendUint64(encoded, uint64(int64(page)*t.pageSize))
			encoded = binary.BigEndian.AppendUint64(encoded, uint64(fileOffset))
		}
	}
	binary.BigEndian.PutUint32(encoded, uint32((len(encoded)-mapHeaderSize)/runSize))
	return binary.BigEndian.AppendUint32(encoded, crc32.Checksum(encoded, checksumTable))
}

// Commit durably makes the transaction the image of its file, with suffix at the image's end. After
// a crash or power loss the file has either the old image or the new one.
func (t *Transaction) Commit(suffix []byte) error {
	if err := t.writeDurably(slices.Concat(t.encodeMap(), suffix), t.end); err != nil {
		t.Abort()
		return err
	}
	// The fields between these two are 0 in every image. All are in the file's first sector.
	var fields [mapOffsetField + 8 - versionField]byte
	binary.BigEndian.PutUint32(fields[:], MappedVersion)
	binary.BigEndian.PutUint64(fields[mapOffsetField-versionField:], uint64(t.end))
	return t.writeDurably(fields[:], versionField)
}

func (t *Transaction) writeDurably(data []byte, offset int64) error {
	return diskio.Write(filepath.Dir(t.file.Name()), func() error {
		if _, err := t.file.WriteAt(data, offset); err != nil {
			return err
		}
		return os.NewSyscallError("fdatasync", unix.Fdatasync(int(t.file.Fd())))
	})
}

// Abort frees the disk space of a transaction that was not committed.
func (t *Transaction) Abort() {
	_ = t.file.Truncate(t.initialSize) // The bytes that a failure leaves are unused.
}
