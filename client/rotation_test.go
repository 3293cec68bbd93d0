package client

import (
	"context"
	"crypto/tls"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

// faultyTransport is no *http.Transport. The first label of a host name selects its behavior.
type faultyTransport struct{ hosts []string }

func (f *faultyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	f.hosts = append(f.hosts, request.URL.Host)
	header, ctx := http.Header{api.RequestIDHeader: {"1"}, "Content-Type": {jsonType}}, request.Context()
	response := &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader("{}")), Request: request}
	switch {
	case strings.HasPrefix(request.URL.Host, "paused."):
		<-ctx.Done()
		return nil, context.Cause(ctx)
	case strings.HasPrefix(request.URL.Host, "expired."):
		return nil, &tls.CertificateVerificationError{Err: io.EOF}
	case strings.HasSuffix(request.URL.Path, "/events"):
		reader, writer := io.Pipe()
		context.AfterFunc(ctx, func() { writer.CloseWithError(context.Cause(ctx)) })
		header.Set("Content-Type", "text/event-stream")
		response.Body = reader
	}
	return response, nil
}

func runWithHosts(t *testing.T, hosts []string, test func(*testing.T, *Client, *faultyTransport)) {
	synctest.Test(t, func(t *testing.T) {
		config, transport := Config{}, new(faultyTransport)
		for _, host := range hosts {
			config.URLs = append(config.URLs, "https://"+host)
		}
		config.HTTPClient = &http.Client{Transport: transport}
		c, err := New(config)
		require.NoError(t, err)
		test(t, c, transport)
	})
}

func TestClient_leavesAFaultyURLWithAnyTransport(t *testing.T) {
	for _, faulty := range []string{"paused.test", "expired.test"} {
		runWithHosts(t, []string{faulty, "healthy.test"}, func(t *testing.T, c *Client, transport *faultyTransport) {
			for range 2 {
				_, err := c.GetRepository(t.Context(), "a/b")
				require.NoError(t, err)
			}
			require.Equal(t, []string{faulty, "healthy.test", "healthy.test"}, transport.hosts)
		})
	}
}

func TestClient_failsAtOnceIfNoCertificateIsTrusted(t *testing.T) {
	runWithHosts(t, []string{"expired.a.test", "expired.b.test"}, func(t *testing.T, c *Client, transport *faultyTransport) {
		require.ErrorAs(t, c.DeleteRepository(t.Context(), "a/b"), new(*tls.CertificateVerificationError))
		require.Len(t, transport.hosts, 2)
	})
}

func TestClient_deadlineLeavesOnlyAURLThatHasNotAnswered(t *testing.T) {
	runWithHosts(t, []string{"paused.test", "healthy.test"}, func(t *testing.T, c *Client, transport *faultyTransport) {
		for range 3 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			for _, err := range c.WatchRefs(ctx, "a/b", "") {
				require.ErrorIs(t, err, context.DeadlineExceeded)
			}
			cancel()
		}
		require.Equal(t, []string{"paused.test", "healthy.test", "healthy.test"}, transport.hosts)
	})
}

func TestClient_internalErrorOfAMutationIsAnUnknownOutcome(t *testing.T) {
	runScript(t, []reply{{http.StatusInternalServerError, `{"error": {"code": "internal"}}`}}, func(t *testing.T, c *Client, _ *scriptedTransport) {
		require.Equal(t, CodeOutcomeUnknown, GetCode(c.DeleteRepository(t.Context(), "a/b")))
	})
}
