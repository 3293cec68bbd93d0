package client

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
)

// reply is a scripted response. A statusCode of 0 loses the connection.
type reply struct {
	statusCode int
	body       string
}

var refusal = reply{http.StatusTooManyRequests, `{"error": {"code": "overloaded", "retryable": true}}`}

// scriptedTransport answers with replies in order and repeats the last one.
type scriptedTransport struct {
	replies  []reply
	requests []*http.Request
}

func (s *scriptedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	next := s.replies[min(len(s.requests), len(s.replies)-1)]
	s.requests = append(s.requests, request)
	if next.statusCode == 0 {
		return nil, io.ErrUnexpectedEOF
	}
	header := http.Header{"Retry-After": {"3"}, api.RequestIDHeader: {"1"}, "Content-Type": {jsonType}}
	if strings.HasSuffix(request.URL.Path, "/events") {
		header.Set("Content-Type", "text/event-stream")
	}
	return &http.Response{
		StatusCode: next.statusCode, Header: header, Body: io.NopCloser(strings.NewReader(next.body)), Request: request,
	}, nil
}

func runScript(t *testing.T, replies []reply, test func(*testing.T, *Client, *scriptedTransport)) {
	synctest.Test(t, func(t *testing.T) {
		transport := &scriptedTransport{replies: replies}
		c, err := New(Config{URLs: []string{"http://n0.test/", "http://n1.test"}, HTTPClient: &http.Client{Transport: transport}})
		require.NoError(t, err)
		test(t, c, transport)
	})
}

func TestClient_retriesMutationWithOneKeyOnNextNode(t *testing.T) {
	runScript(t, []reply{{}, refusal, {http.StatusCreated, `{"name": "a/b"}`}, {http.StatusNoContent, ""}}, func(t *testing.T, c *Client, transport *scriptedTransport) {
		start := time.Now()
		created, err := c.CreateRepository(t.Context(), api.CreateRequest{Name: "a/b"})
		require.NoError(t, err)
		require.Equal(t, "a/b", created.Name)
		require.GreaterOrEqual(t, time.Since(start), 3*time.Second, "Retry-After, in virtual time")
		key := transport.requests[0].Header.Get(api.IdempotencyKeyHeader)
		for i, request := range transport.requests {
			require.Equal(t, key, request.Header.Get(api.IdempotencyKeyHeader))
			require.Equal(t, fmt.Sprintf("n%d.test", i%2), request.URL.Host)
		}
		require.NoError(t, c.DeleteRepository(t.Context(), "a/b"))
		require.NotEqual(t, key, transport.requests[3].Header.Get(api.IdempotencyKeyHeader))
	})
}

func TestClient_reportsUnknownOutcomeOnlyAfterUnansweredAttempt(t *testing.T) {
	for expectedCode, replies := range map[string][]reply{
		"overloaded":       {refusal},
		CodeOutcomeUnknown: {{}, refusal},
		CodeNotFound:       {{http.StatusNotFound, `{"error": {"code": "not_found"}}`}, refusal},
	} {
		runScript(t, replies, func(t *testing.T, c *Client, _ *scriptedTransport) {
			require.Equal(t, expectedCode, GetCode(c.DeleteRepository(t.Context(), "a/b")))
		})
	}
}

func TestClient_rejectionDoesNotHideUnansweredAttempt(t *testing.T) {
	for code, statusCode := range map[string]int{"unauthenticated": http.StatusUnauthorized, CodeNameExists: http.StatusConflict, CodeNotFound: http.StatusNotFound} {
		rejection := reply{statusCode, `{"error": {"code": "` + code + `"}}`}
		for expectedCode, first := range map[string]reply{code: refusal, CodeOutcomeUnknown: {}} {
			runScript(t, []reply{first, rejection}, func(t *testing.T, c *Client, transport *scriptedTransport) {
				_, err := c.CreateRepository(t.Context(), api.CreateRequest{Name: "a/b"})
				require.Equal(t, expectedCode, GetCode(err))
				require.Len(t, transport.requests, 2)
			})
		}
	}
}

func TestClient_incompleteNameReachesNoOtherEndpoint(t *testing.T) {
	runScript(t, []reply{{http.StatusOK, `{}`}}, func(t *testing.T, c *Client, transport *scriptedTransport) {
		for _, name := range []string{"", "team", "team/", "/app"} {
			_, err := c.GetRepository(t.Context(), name)
			require.Equal(t, CodeInvalid, GetCode(err), name)
			_, err = Collect(c.ListRefs(t.Context(), name, ""))
			require.Equal(t, CodeInvalid, GetCode(err), name)
		}
		require.Empty(t, transport.requests)
	})
}

func TestClient_WatchRefs_resumesAfterLastCompleteEvent(t *testing.T) {
	replies := []reply{
		{http.StatusOK, "event: ready\ndata: {\"cursor\": \"r-4\"}\n\nevent: ref_update\ndata: {\"curs"},
		{http.StatusOK, "event: ref_update\ndata: {\"cursor\": \"r-5\"}\n\nevent: failure\ndata: " + refusal.body + "\n\n"},
		{http.StatusOK, ": keepalive\n\nevent: failure\ndata: {\"error\": {\"code\": \"not_found\"}}\n\n"},
	}
	runScript(t, replies, func(t *testing.T, c *Client, transport *scriptedTransport) {
		var received []string
		for event, err := range c.WatchRefs(t.Context(), "a/b", "") {
			received = append(received, event.Cursor+GetCode(err))
		}
		require.Equal(t, []string{"r-5", CodeNotFound}, received)
		require.Equal(t, "cursor=r-4", transport.requests[1].URL.RawQuery)
		require.Equal(t, "cursor=r-5", transport.requests[2].URL.RawQuery)
	})
}

func TestClient_responseOfAnotherServerIsNeitherSuccessNorRejection(t *testing.T) {
	for _, test := range []struct {
		replies      []reply
		expectedCode string
	}{
		{[]reply{{http.StatusOK, "<html>"}}, CodeOutcomeUnknown},
		{[]reply{{http.StatusInternalServerError, "<html>"}}, CodeOutcomeUnknown},
		{[]reply{{http.StatusMovedPermanently, ""}}, ""},
		{[]reply{{}, {http.StatusMovedPermanently, ""}}, CodeOutcomeUnknown},
		{[]reply{{}, {http.StatusNotFound, "<html>"}}, CodeOutcomeUnknown},
	} {
		runScript(t, test.replies, func(t *testing.T, c *Client, transport *scriptedTransport) {
			err := c.DeleteRepository(t.Context(), "a/b")
			require.Error(t, err)
			require.Equal(t, test.expectedCode, GetCode(err))
			require.Len(t, transport.requests, len(test.replies))
		})
	}
}

func TestClient_listingDoesNotAnswerCreation(t *testing.T) {
	runScript(t, []reply{{http.StatusOK, `{"next_cursor": null}`}}, func(t *testing.T, c *Client, _ *scriptedTransport) {
		_, err := c.CreateRepository(t.Context(), api.CreateRequest{Name: "a/b"})
		require.Equal(t, CodeOutcomeUnknown, GetCode(err))
		_, err = c.CreateCommit(t.Context(), "a/b", api.CommitRequest{})
		require.Equal(t, CodeOutcomeUnknown, GetCode(err))
	})
}

func TestClient_retriesTruncatedJSON(t *testing.T) {
	replies := []reply{{http.StatusCreated, ""}, {http.StatusCreated, `{"name": "a`}, {http.StatusCreated, `{"name": "a/b"}`}}
	runScript(t, replies, func(t *testing.T, c *Client, _ *scriptedTransport) {
		created, err := c.CreateRepository(t.Context(), api.CreateRequest{Name: "a/b"})
		require.NoError(t, err)
		require.Equal(t, "a/b", created.Name)
	})
}

func TestClient_retriesTruncatedErrorBody(t *testing.T) {
	longPaths := `"` + strings.Repeat("a", 100*4096) + `"`
	replies := []reply{
		{http.StatusConflict, ""},
		{http.StatusConflict, `{"error": {"code": "merge_con`},
		{http.StatusConflict, `{"error": {"code": "merge_conflict", "paths": [` + longPaths + `]}}`},
	}
	runScript(t, replies, func(t *testing.T, c *Client, transport *scriptedTransport) {
		_, err := c.GetRepository(t.Context(), "a/b")
		require.Equal(t, CodeMergeConflict, GetCode(err))
		require.Len(t, transport.requests, len(replies))
	})
}

func TestClient_rejectsStreamOfUnexpectedType(t *testing.T) {
	runScript(t, []reply{{http.StatusOK, "{}"}}, func(t *testing.T, c *Client, _ *scriptedTransport) {
		_, err := c.OpenFile(t.Context(), "a/b", "", "README")
		require.ErrorContains(t, err, "not a gitfleet response")
		_, err = c.OpenArchive(t.Context(), "a/b", "", "")
		require.ErrorContains(t, err, "not a gitfleet response")
	})
}

func TestClient_quotesErrorBodyOfAnotherServer(t *testing.T) {
	replies := []reply{{http.StatusBadRequest, "this port expects HTTPS\n"}}
	runScript(t, replies, func(t *testing.T, c *Client, _ *scriptedTransport) {
		_, err := c.GetRepository(t.Context(), "a/b")
		require.ErrorContains(t, err, `"this port expects HTTPS"`)
	})
}

func TestClient_connectionErrorKeepsEarlierResponse(t *testing.T) {
	unavailable := reply{http.StatusServiceUnavailable, `{"error": {"code": "unavailable", "message": "shard 0 has no leader", "retryable": true}}`}
	runScript(t, []reply{unavailable, {}}, func(t *testing.T, c *Client, _ *scriptedTransport) {
		_, err := c.GetRepository(t.Context(), "a/b")
		require.ErrorIs(t, err, io.ErrUnexpectedEOF)
		require.ErrorContains(t, err, "shard 0 has no leader")
	})
}
