package protocol

import (
	"io"
	"iter"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

// refListChunkBytes of a long list of refs are encoded for each write.
const refListChunkBytes = 60 << 10

// WriteUploadPackAdvertisement is AppendUploadPackAdvertisement for a long list. head is the ref that HEAD names, or zero.
func WriteUploadPackAdvertisement(output io.Writer, format object.Format, head model.Ref, refs Refs) error {
	encoder := newUploadPackEncoder(nil, format, head, refs, refListChunkBytes/typicalLineBytes)
	return encoder.writeAll(output, refs.Iterate(""), nil)
}

// WriteReceivePackAdvertisement is AppendReceivePackAdvertisement for a long list.
func WriteReceivePackAdvertisement(output io.Writer, format object.Format, refs iter.Seq[model.Ref], haves []object.ID, options ReceivePackOptions) error {
	encoder := newReceivePackEncoder(nil, format, refListChunkBytes/typicalLineBytes, options)
	return encoder.writeAll(output, refs, haves)
}

func (e *advertisementEncoder) writeAll(output io.Writer, refs iter.Seq[model.Ref], haves []object.ID) (err error) {
	for ref := range refs {
		e.appendRef(&ref)
		if e.buffer, err = flushFullChunk(output, e.buffer); err != nil {
			return err
		}
	}
	_, err = output.Write(e.finish(haves))
	return err
}

// flushFullChunk returns the part of buffer that it has not written.
func flushFullChunk(output io.Writer, buffer []byte) ([]byte, error) {
	if len(buffer) < refListChunkBytes {
		return buffer, nil
	}
	_, err := output.Write(buffer)
	return buffer[:0], err
}
