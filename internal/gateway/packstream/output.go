package packstream

import (
	"fmt"
	"hash"
	"io"
	"sync"

	"gitfleet/internal/git/pktline"
	"gitfleet/internal/limiter"
	"gitfleet/internal/storage/chunkfile"
)

const (
	bandHeaderBytes = 5
	bufferBytes     = 256 << 10
)

// output buffers and frames the bytes of one pack. The pack's size is known, so every
// frame but the last is full, whatever the lengths of the segments.
// With 64 KB frames, sendfile and mmap are no faster: see journal/design/pack-streaming.md.
type output struct {
	writer resumingWriter
	// slot is nil for a pack that fits in buffer.
	slot   *limiter.Slot
	buffer []byte
	// frameRemaining pack bytes complete the current frame; unframedBytes follow it.
	frameRemaining, unframedBytes int64
	// scratch holds the pack's header or checksum.
	scratch [32]byte
}

var outputPool = sync.Pool{New: func() any { return &output{buffer: make([]byte, 0, bufferBytes)} }}

func newOutput(writer io.Writer, packSize int64) *output {
	o := outputPool.Get().(*output)
	o.writer.client = writer
	if packSize > bufferBytes {
		o.slot = limiter.FindSlot(writer)
	}
	return o
}

// newLocalOutput returns the output of a large pack to a writer that never blocks.
func newLocalOutput(writer io.Writer) *output {
	o := newOutput(writer, 0)
	o.slot = new(limiter.Slot)
	return o
}

// beginAttempt returns to the start of the pack.
func (o *output) beginAttempt(packSize int64, sideBand bool) {
	o.buffer, o.writer.written = o.buffer[:0], digest{}
	o.frameRemaining, o.unframedBytes = packSize, 0
	if sideBand {
		o.frameRemaining, o.unframedBytes = 0, packSize
	}
}

func (o *output) release() {
	o.slot.Release()
	*o = output{buffer: o.buffer[:0]}
	outputPool.Put(o)
}

func (o *output) flush() error {
	err := o.writer.writeBytes(o.buffer)
	o.buffer = o.buffer[:0]
	return err
}

// prepareFrame starts a frame if necessary, leaves at least one free byte in the buffer,
// and returns how many of length bytes fit in the frame.
func (o *output) prepareFrame(length int) (int, error) {
	if bufferBytes-len(o.buffer) <= bandHeaderBytes {
		if err := o.flush(); err != nil {
			return 0, err
		}
	}
	if o.frameRemaining == 0 {
		o.frameRemaining = min(o.unframedBytes, pktline.MaxBandPayload)
		o.unframedBytes -= o.frameRemaining
		o.buffer = append(o.buffer, 0, 0, 0, 0, byte(pktline.DataBand))
		pktline.PutHeader(o.buffer[len(o.buffer)-bandHeaderBytes:], int(o.frameRemaining)+bandHeaderBytes)
	}
	return int(min(int64(length), o.frameRemaining)), nil
}

// extendBuffer appends up to length bytes of the frame to the buffer and returns them.
func (o *output) extendBuffer(length int) []byte {
	start := len(o.buffer)
	o.buffer = o.buffer[:min(start+length, bufferBytes)]
	o.frameRemaining -= int64(len(o.buffer) - start)
	return o.buffer[start:]
}

func (o *output) writeBytes(data []byte) error {
	for len(data) > 0 {
		count, err := o.prepareFrame(len(data))
		if err != nil {
			return err
		}
		data = data[copy(o.extendBuffer(count), data):]
	}
	return nil
}

// writeRange sends a range of file, and writes it to checksum unless that is nil.
func (o *output) writeRange(file *chunkfile.File, offset int64, length int, checksum hash.Hash) error {
	for length > 0 {
		count, err := o.prepareFrame(length)
		if err != nil {
			return err
		}
		data := o.extendBuffer(count)
		o.slot.Acquire(len(data))
		if err := file.ReadLoaded(data, offset, o.slot); err != nil {
			return fmt.Errorf("read %d bytes of an extent at offset %d: %w", len(data), offset, err)
		}
		if checksum != nil {
			checksum.Write(data)
		}
		offset, length = offset+int64(len(data)), length-len(data)
	}
	return nil
}
