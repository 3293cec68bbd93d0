package pack

import (
	"io"

	"gitfleet/internal/git/spill"
)

// LoadEntry returns the object that an entry of source represents, given the content of
// its delta base if it has one. The content is valid until the buffer is released.
func LoadEntry(space *spill.Space, source io.ReaderAt, entry Entry, base []byte) ([]byte, *spill.Buffer, error) {
	return loadEntry(space, source, entry, base, nil)
}

// loadEntry is LoadEntry that also writes the result of a delta to observer, unless it is nil.
func loadEntry(space *spill.Space, source io.ReaderAt, entry Entry, base []byte, observer io.Writer) ([]byte, *spill.Buffer, error) {
	inflated := space.NewBuffer(entry.DataSize)
	data, inflated, err := mapBuffer(inflated, InflateEntry(inflated, source, entry))
	if err != nil || !entry.Kind.IsDelta() {
		return data, inflated, err
	}
	defer inflated.Release()
	result := space.NewBuffer(entry.Size)
	output := io.Writer(result)
	if observer != nil {
		output = io.MultiWriter(result, observer)
	}
	return mapBuffer(result, ApplyDelta(output, base, data))
}

// mapBuffer returns the content of buffer, or releases it if writing or mapping failed.
func mapBuffer(buffer *spill.Buffer, err error) ([]byte, *spill.Buffer, error) {
	var content []byte
	if err == nil {
		content, err = buffer.Map()
	}
	if err != nil {
		buffer.Release()
		return nil, nil, err
	}
	return content, buffer, nil
}
