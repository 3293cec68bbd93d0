package gateway

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/httpserver"
)

// The request waits in the backlog of a server that has no capacity.
func TestEviction_reportsAnUnknownOutcomeOnlyForAPossibleCopy(t *testing.T) {
	const fields, forwarded = " HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer token\r\n", "X-Forwarded-For: 192.0.2.1\r\n"
	for head, expectedCode := range map[string]int{
		"POST /a/b.git/git-receive-pack" + fields + forwarded: http.StatusGatewayTimeout,
		"POST /a/b.git/git-receive-pack" + fields:             http.StatusTooManyRequests,
		"POST /a/b.git/git-upload-pack" + fields + forwarded:  http.StatusTooManyRequests,
		"POST /v1/repos" + fields + forwarded:                 http.StatusTooManyRequests,
	} {
		listener, err := httpserver.Listen("127.0.0.1:0")
		require.NoError(t, err)
		conn, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		fmt.Fprint(conn, head+"\r\n")
		server := httpserver.New(httpserver.Config{MaxConnections: 0, EvictionResponse: selectEvictionResponse, StallTimeout: time.Minute, IdleTimeout: time.Minute})
		go server.Serve(listener)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		require.NoError(t, errors.Join(response.Body.Close(), conn.Close(), server.Shutdown(t.Context())))
		require.Equal(t, expectedCode, response.StatusCode, head)
	}
}

func TestEviction_doesNotClaimThatAPossibleCopyWasNotApplied(t *testing.T) {
	request := httptest.NewRequest(http.MethodPost, "/a/b.git/git-receive-pack", nil)
	request.Header = http.Header{"Authorization": {"Bearer token"}, "X-Forwarded-For": {"192.0.2.1"}}
	response := string(selectEvictionResponse(request, false))
	require.Contains(t, response, "HTTP/1.1 504")
	require.Contains(t, response, "this copy was refused: the server is overloaded\n")
	require.NotContains(t, response, "nothing was applied")
}

func TestEviction_refusesAnUnreadRequestOnlyAfterADirectOne(t *testing.T) {
	for target, isClientRequest := range map[string]bool{"/a/b.git/info/refs?service=git-receive-pack": true, "/v1/repos": true, "/healthz": false} {
		request := httptest.NewRequest(http.MethodGet, target, nil)
		require.Equal(t, isClientRequest, isDirectRequest(request), target)
		request.Header.Set("X-Forwarded-For", "192.0.2.1")
		require.False(t, isDirectRequest(request), target)
	}
	require.Contains(t, string(selectEvictionResponse(nil, true)), "HTTP/1.1 429")
	response := string(selectEvictionResponse(nil, false))
	require.Contains(t, response, "HTTP/1.1 504")
	require.NotContains(t, response, "Retry-After")
}
