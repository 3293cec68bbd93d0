package client

import (
	"context"
	"io"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

func TestClient_DeleteNamespace_derivesTheKeyOfEachBatch(t *testing.T) {
	first, last := reply{http.StatusOK, `{"has_more": true}`}, reply{http.StatusOK, `{}`}
	runScript(t, []reply{first, last, first, last}, func(t *testing.T, c *Client, transport *scriptedTransport) {
		for range 2 {
			_, err := c.DeleteNamespace(WithIdempotencyKey(t.Context(), "stored"), "team", nil)
			require.NoError(t, err)
		}
		var keys []string
		for _, request := range transport.requests {
			keys = append(keys, request.Header.Get(api.IdempotencyKeyHeader))
		}
		require.Equal(t, keys[:2], keys[2:])
		require.NotEqual(t, keys[0], keys[1])
	})
}

func TestClient_refusesInvalidUTF8(t *testing.T) {
	runScript(t, []reply{{http.StatusCreated, `{}`}}, func(t *testing.T, c *Client, transport *scriptedTransport) {
		_, err := c.CreateCommit(t.Context(), "a/b", api.CommitRequest{Changes: []api.FileChange{{Content: new("\xf6")}}})
		require.ErrorContains(t, err, "Content is not valid UTF-8")
		_, err = c.CreateRepository(t.Context(), api.CreateRequest{Labels: api.Labels{"key": "\xf6"}})
		require.ErrorContains(t, err, "Labels is not valid UTF-8")
		require.Empty(t, transport.requests)
	})
}

func TestClient_triesEachURLAfterATimeout(t *testing.T) {
	runScript(t, nil, func(t *testing.T, c *Client, _ *scriptedTransport) {
		var triedURLs []string
		c.rotation.urls = []string{"http://silent", "http://refusing", "http://third"}
		require.Error(t, c.retryAttempts(t.Context(), false, func(baseURL string) error {
			triedURLs = append(triedURLs, baseURL)
			if baseURL == "http://refusing" {
				return io.EOF
			}
			time.Sleep(2 * DefaultRetryTimeout)
			return os.ErrDeadlineExceeded
		}))
		require.Equal(t, c.rotation.urls, triedURLs)
	})
}

func TestClient_triesThreeURLsAfterASlowFailure(t *testing.T) {
	urls := []string{"http://first", "http://second", "http://third", "http://fourth"}
	for _, test := range []struct {
		name                    string
		retryTimeout, duration  time.Duration
		statusCode              int
		urlCount, expectedCount int
	}{
		{"refusal", 10 * time.Second, 10 * time.Second, http.StatusServiceUnavailable, 4, 3},
		{"unknown outcome", 10 * time.Second, 10 * time.Second, http.StatusGatewayTimeout, 4, 3},
		{"just before the deadline", 10 * time.Second, 9990 * time.Millisecond, http.StatusServiceUnavailable, 4, 3},
		{"one URL", 10 * time.Second, 10 * time.Second, http.StatusServiceUnavailable, 1, 1},
		{"fast refusal", time.Millisecond, time.Second, http.StatusServiceUnavailable, 4, 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			runScript(t, nil, func(t *testing.T, c *Client, _ *scriptedTransport) {
				var triedURLs []string
				c.rotation.urls, c.config.RetryTimeout = urls[:test.urlCount], test.retryTimeout
				require.Error(t, c.retryAttempts(t.Context(), true, func(baseURL string) error {
					triedURLs = append(triedURLs, baseURL)
					time.Sleep(test.duration)
					return &Error{StatusCode: test.statusCode, Retryable: test.statusCode == http.StatusServiceUnavailable}
				}))
				require.Equal(t, urls[:test.expectedCount], triedURLs)
			})
		})
	}
}

// stalledTransport sends the header of a response, and no byte of its body.
type stalledTransport struct{}

func (stalledTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reader, writer := io.Pipe()
	context.AfterFunc(request.Context(), func() { writer.CloseWithError(request.Context().Err()) })
	header := http.Header{api.RequestIDHeader: {"1"}, "Content-Type": {"text/plain"}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: reader, Request: request}, nil
}

func TestClient_endsStalledBody(t *testing.T) {
	runScript(t, nil, func(t *testing.T, c *Client, _ *scriptedTransport) {
		c.config.HTTPClient.Transport = stalledTransport{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		body, err := c.OpenDiff(ctx, "a/b", "", "")
		require.NoError(t, err)
		defer body.Close()
		_, err = io.ReadAll(body)
		require.Error(t, err)
		require.NoError(t, ctx.Err())
	})
}
