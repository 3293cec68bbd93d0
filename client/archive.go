package client

import (
	"compress/gzip"
	"errors"
	"fmt"
	"io"
)

// verifiedArchive passes on a gzip stream, and fails instead of ending if that is incomplete.
// Through an HTTP/1.0 proxy, an aborted response ends like a complete one.
type verifiedArchive struct {
	*io.PipeReader
	body io.Closer
}

func verifyArchive(body io.ReadCloser) io.ReadCloser {
	reader, writer := io.Pipe()
	go func() {
		decompressed, err := gzip.NewReader(io.TeeReader(body, writer))
		if err == nil {
			_, err = io.Copy(io.Discard, decompressed)
		}
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		if err != nil {
			err = fmt.Errorf("read archive: %w", err)
		}
		writer.CloseWithError(err)
	}()
	return verifiedArchive{PipeReader: reader, body: body}
}

func (a verifiedArchive) Close() error { return errors.Join(a.PipeReader.Close(), a.body.Close()) }
