package test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestConnectionLimit_evictedRequestsGetARetryableRefusal(t *testing.T) {
	const connectionLimit = 200
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "prlimit", fmt.Sprint("--nofile=", 3*connectionLimit))
	}})
	node := cluster.Nodes[0]
	node.CreateRepository("a/b")
	sendText := func(text string) *bufio.Reader {
		conn, err := net.Dial("tcp", strings.TrimPrefix(node.URL, "http://"))
		require.NoError(t, err)
		t.Cleanup(func() { conn.Close() })
		require.NoError(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		fmt.Fprint(conn, text)
		return bufio.NewReader(conn)
	}
	// startRequest returns once the handler waits for the body.
	startRequest := func(head string) *bufio.Reader {
		const continueResponse = "HTTP/1.1 100 Continue\r\n\r\n"
		reader := sendText(head + "Expect: 100-continue\r\n\r\n")
		received, err := io.ReadAll(io.LimitReader(reader, int64(len(continueResponse))))
		require.NoError(t, err)
		require.Equal(t, continueResponse, string(received))
		return reader
	}
	const push = "POST /a/b.git/git-receive-pack HTTP/1.1\r\nHost: h\r\nContent-Type: application/x-git-receive-pack-request\r\n"
	fields := "Authorization: Bearer " + cluster.AdminToken + "\r\nContent-Length: 100\r\n"
	readers := map[string]*bufio.Reader{
		"partial head": sendText(push),
		"push body":    startRequest(push + fields),
		"gzip header":  startRequest(push + fields + "Content-Encoding: gzip\r\n"),
		"probe body":   startRequest(push + "Content-Length: 4\r\n"),
		"REST body":    startRequest("POST /v1/repos HTTP/1.1\r\nHost: h\r\n" + fields),
	}
	partialCopy := sendText(push + "X-Forwarded-For: 192.0.2.1\r\n" + fields)
	for range 4 * connectionLimit {
		_, err := sendText("GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n").ReadByte()
		require.NoError(t, err)
	}
	copyResponse, err := http.ReadResponse(partialCopy, nil)
	require.NoError(t, err)
	defer copyResponse.Body.Close()
	knownbug.ExpectFailure(t, "a resent push whose head has not arrived gets 429", func(t require.TestingT) {
		require.Equal(t, http.StatusGatewayTimeout, copyResponse.StatusCode)
	})
	for name, reader := range readers {
		t.Run(name, func(t *testing.T) {
			response, err := http.ReadResponse(reader, nil)
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.Equal(t, http.StatusTooManyRequests, response.StatusCode, "%s", body)
			require.NotEmpty(t, response.Header.Get("Retry-After"))
			require.Contains(t, string(body), "nothing was applied")
		})
	}
}
