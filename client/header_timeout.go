package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"sync"
	"time"
)

// sendWithHeaderTimeout applies headerTimeout with any http.RoundTripper. It needs a request whose context ends with
// its response, as that of httpidle.SendRequest does, which also limits the writes of the body.
func (c *Client) sendWithHeaderTimeout(request *http.Request) (*http.Response, error) {
	if c.headerTimeout == 0 {
		return c.config.HTTPClient.Do(request)
	}
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(c.headerTimeout, func() { cancel(&net.OpError{Op: "await response header", Err: os.ErrDeadlineExceeded}) })
	// A response can precede the end of the request, which must then not restart the timer.
	var restart sync.Once
	defer timer.Stop()
	defer restart.Do(func() {})
	return c.config.HTTPClient.Do(request.WithContext(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GotConn: func(httptrace.GotConnInfo) {
			if request.Body != nil && request.Body != http.NoBody {
				timer.Stop()
			}
		},
		WroteRequest: func(httptrace.WroteRequestInfo) { restart.Do(func() { timer.Reset(c.headerTimeout) }) },
	})))
}
