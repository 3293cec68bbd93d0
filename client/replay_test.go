package client

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

// net/http resends only on a reused connection, so the first request opens one.
func TestClient_transportDoesNotHideUnansweredAttempt(t *testing.T) {
	for name, mutate := range map[string]func(*Client) error{
		"with body": func(c *Client) error {
			_, err := c.CreateCommit(t.Context(), "a/b", api.CommitRequest{})
			return err
		},
		"without body": func(c *Client) error { return c.DeleteRepository(t.Context(), "a/b") },
	} {
		t.Run(name, func(t *testing.T) {
			var requestCount atomic.Int32
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				if requestCount.Add(1) == 2 {
					panic(http.ErrAbortHandler)
				}
				writer.WriteHeader(refusal.statusCode)
				_, _ = io.WriteString(writer, refusal.body)
			}))
			defer server.Close()
			c, err := New(Config{URLs: []string{server.URL}, RetryTimeout: time.Nanosecond})
			require.NoError(t, err)
			defer c.CloseIdleConnections()
			require.Equal(t, "overloaded", GetCode(mutate(c)))
			require.Equal(t, CodeOutcomeUnknown, GetCode(mutate(c)))
			require.EqualValues(t, 2, requestCount.Load())
		})
	}
}
