package gitservice

import (
	"bufio"
	"fmt"
	"io"
	"sync"

	"github.com/klauspost/compress/gzip"

	"gitfleet/internal/support/status"
)

// Input is the request of a fetch or push.
type Input struct {
	// Body may implement PausableBody.
	Body io.Reader
	// Size is that of Body, or UnknownSize.
	Size int64
	// Encoding is a value of HTTP's Content-Encoding.
	Encoding string
}

// inflater holds the buffers of a gzip stream. Git compresses every fetch request above 1 KB.
type inflater struct {
	source    *bufio.Reader
	reader    gzip.Reader
	hasHeader bool
}

// Read parses the gzip header in its first call. It waits for the client, so the caller must have left its reservation.
func (i *inflater) Read(buffer []byte) (int, error) {
	if !i.hasHeader {
		if err := i.reader.Reset(i.source); err != nil {
			return 0, fmt.Errorf("read gzip header: %w", err)
		}
		i.hasHeader = true
	}
	return i.reader.Read(buffer)
}

var inflaters = sync.Pool{New: func() any { return &inflater{source: bufio.NewReader(nil)} }}

// decodedBody is a request body without its content encoding.
type decodedBody struct {
	reader io.Reader
	// size is negative if it is unknown.
	size     int64
	inflater *inflater
}

// decodeBody removes the content encoding, and reads nothing. The caller limits the size and releases the result.
func (i Input) decodeBody() (decodedBody, error) {
	switch i.Encoding {
	case "", "identity":
		return decodedBody{reader: i.Body, size: i.Size}, nil
	case "gzip", "x-gzip":
		pooled := inflaters.Get().(*inflater)
		pooled.source.Reset(i.Body)
		pooled.hasHeader = false
		return decodedBody{reader: pooled, size: UnknownSize, inflater: pooled}, nil
	}
	return decodedBody{}, status.Errorf(status.Invalid, "Content-Encoding %.40q is not supported: expected gzip", i.Encoding)
}

func (b decodedBody) release() {
	if b.inflater != nil {
		b.inflater.source.Reset(nil)
		inflaters.Put(b.inflater)
	}
}
