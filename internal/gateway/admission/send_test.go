package admission

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"sync"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/propertytest"
	"gitfleet/internal/support/status"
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

// relayResponse runs a request on a gateway with the given buffers.
func relayResponse(t require.TestingT, buffers *bufferPool, output io.Writer, body io.ReadCloser) error {
	controller := newIdleController("")
	controller.buffers = buffers
	reservation := controller.NewReservation(context.Background(), "a")
	defer requireIdle(t, controller)
	defer reservation.Release()
	return reservation.RelayResponse(context.Background(), output, body, func([]byte) {})
}

func newTestPool(t *testing.T) *bufferPool {
	return newBufferPool(t.TempDir(), int64(budget.SpooledBlocks), maxBufferFileBytes)
}

func TestReservation_RelayResponse_releasesWorkerBeforeClientReads(t *testing.T) {
	for _, size := range []int{10, 3 << 20} {
		expected := filetest.GenerateContent(size)
		body, buffers := newWorkerResponse(bytes.NewReader(expected)), newTestPool(t)
		client, output := io.Pipe()
		go func() { output.CloseWithError(relayResponse(t, buffers, output, body)) }()
		<-body.closed
		received, err := io.ReadAll(client)
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, received))
	}
}

func TestReservation_RelayResponse_keepsContentAndErrorWithAnySpace(t *testing.T) {
	directory := t.TempDir()
	propertytest.Check(t, func(t *rapid.T) {
		sizes := rapid.Custom(func(t *rapid.T) int {
			return max(0, rapid.IntRange(0, 4).Draw(t, "chunkCount")*blockBytes+rapid.IntRange(-1, 1).Draw(t, "offset"))
		})
		expected := filetest.GenerateContent(sizes.Draw(t, "size"))
		expectedErr := rapid.SampledFrom([]error{nil, io.ErrUnexpectedEOF}).Draw(t, "error")
		body := newWorkerResponse(bytes.NewReader(expected))
		if expectedErr != nil {
			body = newWorkerResponse(body, iotest.ErrReader(expectedErr))
		}
		subdirectory := rapid.SampledFrom([]string{"", "", "missing"}).Draw(t, "subdirectory")
		buffers := newBufferPool(filepath.Join(directory, subdirectory), blockBytes, int64(rapid.IntRange(1, 8).Draw(t, "file blocks"))*blockBytes)
		var output bytes.Buffer
		require.Equal(t, expectedErr, relayResponse(t, buffers, &output, body))
		// An early error precedes the response.
		require.True(t, bytes.Equal(expected, output.Bytes()) || expectedErr != nil && output.Len() == 0)
	})
}

func TestReservation_RelayResponse_stopsWorkerWhenClientDisconnects(t *testing.T) {
	body, worker := io.Pipe()
	go func() { _, _ = worker.Write(filetest.GenerateContent(2 * blockBytes)) }() // The response never ends.
	client, output := io.Pipe()
	expectedErr := errors.New("connection reset")
	client.CloseWithError(expectedErr)
	require.Equal(t, expectedErr, relayResponse(t, newTestPool(t), output, body))
}

func TestReservation_SendBytes_refusesOnlyReadsForLackOfABuffer(t *testing.T) {
	controller := newIdleController("")
	controller.buffers = newBufferPool("/dev/null/missing", blockBytes, blockBytes)
	expected := filetest.GenerateContent(2 * SmallResponseBytes)
	reservation := controller.NewReservation(t.Context(), "a")
	var output bytes.Buffer
	err := reservation.SendBytes(t.Context(), &output, expected, true, func() { t.Error("the response began") })
	require.Equal(t, status.Overloaded, status.GetCode(err))
	require.NoError(t, reservation.SendBytes(t.Context(), &output, expected, false, func() {}))
	require.True(t, bytes.Equal(expected, output.Bytes()))
}

// usageRecorder records the transfer units that are held during a write.
type usageRecorder struct {
	controller *Controller
	heldUnits  int64
}

func (r *usageRecorder) Write(data []byte) (int, error) {
	r.heldUnits, _ = r.controller.transfers.GetUsage()
	return len(data), nil
}

func TestReservation_SendBytes_chargesRequestBodyWhileClientReads(t *testing.T) {
	const bodyUnits = 8
	for _, responseBytes := range []int{1, SmallResponseBytes + 1} {
		controller := newIdleController(t.TempDir())
		reservation, output := controller.NewReservation(t.Context(), "a"), usageRecorder{controller: controller}
		_, err := reservation.ReadBody(t.Context(), bytes.NewReader(make([]byte, bodyUnits*transferUnitBytes)), -1, bodyUnits*transferUnitBytes)
		require.NoError(t, err)
		require.NoError(t, reservation.SendBytes(t.Context(), &output, make([]byte, responseBytes), true, func() {}))
		require.EqualValues(t, 1+bodyUnits, output.heldUnits)
		reservation.Release()
		requireIdle(t, controller)
	}
}
