package shard

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/blobstore/blobtest"
	"gitfleet/internal/propertytest"
)

// workerResponse stands for a response body that holds a worker until it is closed.
type workerResponse struct {
	io.Reader
	closed    chan struct{}
	closeOnce sync.Once
}

func newWorkerResponse(parts ...io.Reader) *workerResponse {
	return &workerResponse{Reader: io.MultiReader(parts...), closed: make(chan struct{})}
}

func (r *workerResponse) Close() error {
	r.closeOnce.Do(func() { close(r.closed) })
	return nil
}

func newTestSpooler(directory string, maxBytes int64) *responseSpooler {
	return &responseSpooler{directory: directory, hasSpace: func(totalBytes int64) bool { return totalBytes <= maxBytes }}
}

func TestRelayResponse_releasesWorkerBeforeClientReads(t *testing.T) {
	for _, size := range []int{10, 3 << 20} {
		expected := blobtest.GenerateContent(size)
		body, spooler := newWorkerResponse(bytes.NewReader(expected)), newTestSpooler(t.TempDir(), maxSpooledResponseBytes)
		client, output := io.Pipe()
		go func() { output.CloseWithError(spooler.relayResponse(output, body)) }()
		<-body.closed
		received, err := io.ReadAll(client)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received))
	}
}

func TestRelayResponse_keepsContentAndErrorWithAnySpace(t *testing.T) {
	directory := t.TempDir()
	propertytest.Check(t, func(t *rapid.T) {
		sizes := rapid.Custom(func(t *rapid.T) int {
			return max(0, rapid.IntRange(0, 4).Draw(t, "chunkCount")*spoolBufferBytes+rapid.IntRange(-1, 1).Draw(t, "offset"))
		})
		expected := blobtest.GenerateContent(sizes.Draw(t, "size"))
		expectedErr := rapid.SampledFrom([]error{nil, io.ErrUnexpectedEOF}).Draw(t, "error")
		body := newWorkerResponse(bytes.NewReader(expected))
		if expectedErr != nil {
			body = newWorkerResponse(body, iotest.ErrReader(expectedErr))
		}
		subdirectory := rapid.SampledFrom([]string{"", "", "missing"}).Draw(t, "subdirectory")
		spooler := newTestSpooler(filepath.Join(directory, subdirectory), int64(sizes.Draw(t, "space")))
		var output bytes.Buffer
		require.Equal(t, expectedErr, spooler.relayResponse(&output, body))
		require.True(t, bytes.Equal(expected, output.Bytes()))
		require.Zero(t, spooler.totalBytes.Load())
	})
}

func TestRelayResponse_stopsWorkerWhenClientDisconnects(t *testing.T) {
	body, worker := io.Pipe()
	go func() { _, _ = worker.Write(blobtest.GenerateContent(2 * spoolBufferBytes)) }() // The response never ends.
	client, output := io.Pipe()
	expectedErr := errors.New("connection reset")
	client.CloseWithError(expectedErr)
	spooler := newTestSpooler(t.TempDir(), maxSpooledResponseBytes)
	require.Equal(t, expectedErr, spooler.relayResponse(output, body))
	require.Zero(t, spooler.totalBytes.Load())
}
