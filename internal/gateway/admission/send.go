package admission

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"

	"gitfleet/internal/support/wait"
)

// SmallResponseBytes is the size up to which a response is written from memory, without a transfer.
const SmallResponseBytes = 64 << 10

// SendBytes calls begin and writes data, which the caller must not keep if it is large. It refuses
// for lack of a buffer only before begin, and only if isRefusable: not after a write was applied.
func (t *Reservation) SendBytes(ctx context.Context, output io.Writer, data []byte, isRefusable bool, begin func()) error {
	if len(data) > SmallResponseBytes {
		buffer, err := t.HoldBytes(ctx, data)
		if err == nil {
			defer buffer.Close()
			begin()
			_, err = io.Copy(output, buffer.NewReader())
			return err
		}
		if isRefusable {
			return err
		}
	} else if t.bodySize > SmallResponseBytes {
		if err := t.BeginTransfer(ctx, 0); err != nil && isRefusable {
			return err
		}
	}
	t.Leave()
	begin()
	_, err := output.Write(data)
	return err
}

// RelayResponse copies the response of a read to output. It reads body at the speed of its source
// and closes it then, so a slow client holds neither a worker nor anything of the owner. What finds
// no room in a Buffer is read at the speed of output. begin receives the first bytes before any is
// written; if it is not called, nothing was written.
func (t *Reservation) RelayResponse(ctx context.Context, output io.Writer, body io.ReadCloser, begin func(start []byte)) error {
	defer body.Close()
	source := &closingReader{body: body}
	var start bytes.Buffer
	if _, err := io.CopyN(&start, source, SmallResponseBytes/2); errors.Is(err, io.EOF) {
		return t.SendBytes(ctx, output, start.Bytes(), true, func() { begin(start.Bytes()) })
	} else if err != nil {
		return err
	}
	buffer, err := t.HoldBytes(ctx, start.Bytes())
	if err != nil {
		return err
	}
	defer buffer.Close()
	begin(start.Bytes())
	input := bufio.NewReaderSize(source, SmallResponseBytes/2)
	if err := copyThroughBuffer(output, buffer, input, body); err != nil {
		return err
	}
	buffer.Close()
	_, err = input.WriteTo(output)
	return err
}

// copyThroughBuffer copies buffer and a prefix of input, which reads body, to output. The bytes
// that buffer refuses, and any read error, stay in input.
func copyThroughBuffer(output io.Writer, buffer *Buffer, input *bufio.Reader, body io.Closer) (err error) {
	progress := wait.NewSignal()
	progress.Notify()
	go func() {
		defer close(progress)
		for count := 1; count > 0; progress.Notify() {
			chunk, _ := input.Peek(input.Size())
			count, _ = buffer.Write(chunk)
			_, _ = input.Discard(count)
		}
	}()
	var sentBytes int64
	scratch := make([]byte, input.Size())
	for range progress {
		if end := buffer.Size(); err == nil {
			// The struct hides a ReadFrom of output, which would ignore scratch.
			_, err = io.CopyBuffer(struct{ io.Writer }{output}, io.NewSectionReader(buffer, sentBytes, end-sentBytes), scratch)
			sentBytes = end
		}
		if err != nil {
			body.Close() // This ends the goroutine.
		}
	}
	return err
}

// closingReader closes body at its first error, including io.EOF, and then repeats that error.
type closingReader struct {
	body io.ReadCloser
	err  error
}

func (r *closingReader) Read(buffer []byte) (count int, err error) {
	if r.err == nil {
		if count, r.err = r.body.Read(buffer); r.err != nil {
			r.body.Close()
		}
	}
	return count, r.err
}
