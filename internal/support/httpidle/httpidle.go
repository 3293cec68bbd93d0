// Package httpidle ends an HTTP request whose peer stops reading or writing a body.
package httpidle

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// DefaultTimeout exceeds the pauses of a healthy node.
const DefaultTimeout = time.Minute

type timeoutError struct{ timeout time.Duration }

func (e timeoutError) Error() string {
	return fmt.Sprintf("the server transferred no data for %s", e.timeout)
}
func (timeoutError) Timeout() bool { return true }
func (timeoutError) Unwrap() error { return os.ErrDeadlineExceeded }

// SendRequest calls send, and cancels the request if one write of its body or one read of the
// response's body blocks for timeout. It does not limit the wait for the response header.
func SendRequest(send func(*http.Request) (*http.Response, error), request *http.Request, timeout time.Duration) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	newTimer := func() *time.Timer {
		timer := time.AfterFunc(timeout, func() { cancel(timeoutError{timeout}) })
		timer.Stop()
		return timer
	}
	request = request.WithContext(ctx)
	writeTimer := newTimer()
	defer writeTimer.Stop()
	if request.Body != nil && request.Body != http.NoBody {
		request.Body = requestBody{request.Body, writeTimer, timeout}
	}
	response, err := send(request)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = responseBody{response.Body, newTimer(), timeout, cancel}
	return response, nil
}

// requestBody runs timer between two reads, while the transport writes.
type requestBody struct {
	io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
}

func (b requestBody) Read(buffer []byte) (int, error) {
	b.timer.Stop()
	byteCount, err := b.ReadCloser.Read(buffer)
	if err == nil {
		b.timer.Reset(b.timeout)
	}
	return byteCount, err
}

func (b requestBody) Close() error {
	b.timer.Stop()
	return b.ReadCloser.Close()
}

// responseBody runs timer during a read.
type responseBody struct {
	io.ReadCloser
	timer   *time.Timer
	timeout time.Duration
	cancel  context.CancelCauseFunc
}

func (b responseBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.timeout)
	defer b.timer.Stop()
	return b.ReadCloser.Read(buffer)
}

func (b responseBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
