package httpidle

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type readFunc func([]byte) (int, error)

func (f readFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func TestSendRequest_limitsOnlyBlockedBodyTransfers(t *testing.T) {
	const timeout = time.Minute
	for name, test := range map[string]struct {
		sourceDelay, writeDelay, headerDelay, callerDelay, readDelay time.Duration
		timesOut                                                     bool
	}{
		"slow transfers":     {writeDelay: timeout - 1, readDelay: timeout - 1},
		"slow source":        {sourceDelay: time.Hour},
		"slow header":        {headerDelay: time.Hour},
		"slow caller":        {callerDelay: time.Hour},
		"unread request":     {writeDelay: time.Hour, timesOut: true},
		"unwritten response": {readDelay: time.Hour, timesOut: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				newReader := func(ctx context.Context, delay time.Duration, source io.Reader) io.ReadCloser {
					return io.NopCloser(readFunc(func(buffer []byte) (int, error) {
						select {
						case <-time.After(delay):
						case <-ctx.Done():
						}
						if ctx.Err() != nil {
							return 0, context.Cause(ctx)
						}
						return source.Read(buffer[:1])
					}))
				}
				send := func(request *http.Request) (*http.Response, error) {
					body, err := io.ReadAll(newReader(request.Context(), test.writeDelay, request.Body))
					time.Sleep(test.headerDelay)
					return &http.Response{Body: newReader(request.Context(), test.readDelay, strings.NewReader(string(body)))}, err
				}
				request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "/", newReader(t.Context(), test.sourceDelay, strings.NewReader("body")))
				require.NoError(t, err)
				var body []byte
				response, err := SendRequest(send, request, timeout)
				if err == nil {
					defer response.Body.Close()
					time.Sleep(test.callerDelay)
					body, err = io.ReadAll(response.Body)
				}
				if test.timesOut {
					require.ErrorIs(t, err, timeoutError{timeout})
					return
				}
				require.NoError(t, err)
				require.Equal(t, "body", string(body))
			})
		})
	}
}
