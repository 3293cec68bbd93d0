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
	inflater := OpenEntry(source, entry)
	defer inflater.Close()
	if !entry.Kind.IsDelta() {
		return inflater.readIntoBuffer(space)
	}
	delta, buffer, err := inflater.readAll(space)
	if err != nil {
		return nil, nil, err
	}
	defer buffer.Release()
	return buildDeltaResult(space, entry.Size, base, delta, observer)
}

// buildDeltaResult applies a delta whose result has size bytes. observer may be nil.
func buildDeltaResult(space *spill.Space, size int64, base, delta []byte, observer io.Writer) ([]byte, *spill.Buffer, error) {
	result := space.NewBuffer(size)
	output := io.Writer(result)
	if observer != nil {
		output = io.MultiWriter(result, observer)
	}
	return mapBuffer(result, ApplyDelta(output, base, delta))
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
