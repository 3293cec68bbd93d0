package client

import (
	"context"
	"net"
	"net/http"
	"os"
	"time"
)

const probeInterval = 10 * time.Second

// probingTransport waits for a response header for as long as the server answers GET /healthz within timeout.
type probingTransport struct {
	transport http.RoundTripper
	timeout   time.Duration
}

// RoundTrip needs a request whose context ends with its response, as that of httpidle.SendRequest does.
func (t probingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	ctx, cancel := context.WithCancelCause(request.Context())
	probing, stopProbing := context.WithCancel(ctx)
	defer stopProbing()
	go func() {
		for sleepFor(probing, probeInterval) == nil {
			if t.isSilent(probing, request.URL.Scheme+"://"+request.URL.Host) {
				cancel(&net.OpError{Op: "GET /healthz", Err: os.ErrDeadlineExceeded})
			}
		}
	}()
	return t.transport.RoundTrip(request.WithContext(ctx))
}

// isSilent is false for any response and for a refused connection: a stopping node still completes its requests.
func (t probingTransport) isSilent(ctx context.Context, origin string) bool {
	ctx, cancel := context.WithTimeout(ctx, t.timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, origin+"/healthz", nil)
	if err != nil {
		return false
	}
	for { // A dial or a TLS handshake has a shorter timeout.
		response, err := t.transport.RoundTrip(request)
		if err == nil {
			response.Body.Close()
		}
		if !os.IsTimeout(err) {
			return false
		}
		if err := sleepFor(ctx, time.Second); err != nil {
			return os.IsTimeout(err)
		}
	}
}
