package shard

import (
	"bufio"
	"io"
	"os"
	"sync/atomic"

	"gitfleet/internal/wait"
)

const (
	// spoolBufferBytes is also the size below which a response needs no file.
	spoolBufferBytes = 64 << 10
	// maxSpooledResponseBytes bounds the response spools of a node together.
	maxSpooledResponseBytes = 4 << 30
	// minFreeBytesForSpools keeps spools from causing a refusal or a leadership transfer.
	minFreeBytesForSpools = 2 * minFreeBytesForBlobs
)

// responseSpooler reads the responses of workers into unlinked files at the workers' speed, so
// that a slow client does not hold a worker.
type responseSpooler struct {
	directory string
	// hasSpace reports whether the files may grow to totalBytes together.
	hasSpace   func(totalBytes int64) bool
	totalBytes atomic.Int64
}

func (s *Service) newResponseSpooler() *responseSpooler {
	return &responseSpooler{directory: s.config.Blobs.GetTemporaryDirectory(), hasSpace: func(totalBytes int64) bool {
		return totalBytes <= maxSpooledResponseBytes && s.disk.checkFreeBytes(minFreeBytesForSpools) == nil
	}}
}

// relayResponse copies body to output, and closes body as soon as it has been read. Whatever
// cannot be written to a file is read at the speed of output.
func (s *responseSpooler) relayResponse(output io.Writer, body io.ReadCloser) error {
	defer body.Close()
	input := bufio.NewReaderSize(&closingReader{body: body}, spoolBufferBytes)
	if _, err := input.Peek(spoolBufferBytes); err == nil {
		if err := s.copyThroughFile(output, input, body); err != nil {
			return err
		}
	}
	_, err := input.WriteTo(output)
	return err
}

// copyThroughFile copies a prefix of input, which reads body, to output.
func (s *responseSpooler) copyThroughFile(output io.Writer, input *bufio.Reader, body io.Closer) (err error) {
	_ = os.MkdirAll(s.directory, 0o700) // CreateTemp fails too if this does.
	file, createErr := os.CreateTemp(s.directory, "response-")
	if createErr != nil {
		return nil
	}
	defer file.Close()
	_ = os.Remove(file.Name()) // The directory is emptied at the next start.
	var size atomic.Int64
	progress := wait.NewSignal()
	go func() {
		defer close(progress)
		for count := s.appendChunk(file, input); count > 0; count = s.appendChunk(file, input) {
			size.Add(count)
			progress.Notify()
		}
	}()
	var sentBytes int64
	for range progress {
		if end := size.Load(); err == nil {
			_, err = io.Copy(output, io.NewSectionReader(file, sentBytes, end-sentBytes))
			sentBytes = end
		}
		if err != nil {
			body.Close() // This ends the goroutine.
		}
	}
	s.totalBytes.Add(-size.Load())
	return err
}

// appendChunk moves bytes from input to file and returns their number. Bytes that it cannot
// write, and any read error, stay in input.
func (s *responseSpooler) appendChunk(file *os.File, input *bufio.Reader) int64 {
	chunk, _ := input.Peek(spoolBufferBytes)
	var count int
	if s.hasSpace(s.totalBytes.Add(int64(len(chunk)))) {
		count, _ = file.Write(chunk)
	}
	s.totalBytes.Add(int64(count - len(chunk)))
	_, _ = input.Discard(count)
	return int64(count)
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
