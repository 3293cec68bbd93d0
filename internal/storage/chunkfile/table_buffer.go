package chunkfile

import (
	"io"

	"gitfleet/internal/support/tempfile"
)

// maxBufferedTableBytes covers 64 MiB of content.
const maxBufferedTableBytes = 64 << 10

// tableBuffer collects a block table in bounded memory until the content has been written.
type tableBuffer struct {
	directory string
	// overflow is an unlinked file with the entries before buffered, or nil.
	overflow *tempfile.File
	buffered []byte
}

func (t *tableBuffer) addEntries(entries []byte) (err error) {
	if t.buffered = append(t.buffered, entries...); len(t.buffered) < maxBufferedTableBytes {
		return nil
	}
	if t.overflow == nil {
		if t.overflow, err = tempfile.Create(t.directory, "table-"); err != nil {
			return err
		}
	}
	err = t.overflow.Append(t.buffered)
	t.buffered = t.buffered[:0]
	return err
}

// moveTo writes the table to output and closes the overflow file. The garbage collector closes
// that of an abandoned table.
func (t *tableBuffer) moveTo(output io.Writer) error {
	if t.overflow != nil {
		defer t.overflow.Close()
		if _, err := io.Copy(output, io.NewSectionReader(t.overflow, 0, t.overflow.Size())); err != nil {
			return err
		}
	}
	_, err := output.Write(t.buffered)
	return err
}
