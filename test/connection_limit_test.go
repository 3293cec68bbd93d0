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
	// sendSecondRequest returns once the response to the first request, an advertisement with firstFields, has been read.
	sendSecondRequest := func(firstFields, text string) *bufio.Reader {
		reader := sendText("GET /a/b.git/info/refs?service=git-receive-pack HTTP/1.1\r\nHost: h\r\n" + firstFields + "\r\n" + text)
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return reader
	}
	readers := map[string]*bufio.Reader{
		"partial head": sendSecondRequest("", push),
		"push body":    startRequest(push + fields),
		"gzip header":  startRequest(push + fields + "Content-Encoding: gzip\r\n"),
		"probe body":   startRequest(push + "Content-Length: 4\r\n"),
		"REST body":    startRequest("POST /v1/repos HTTP/1.1\r\nHost: h\r\n" + fields),
	}
	const forwarded = "X-Forwarded-For: 192.0.2.1\r\n"
	possibleCopies := map[string]*bufio.Reader{
		"partial forwarded head": sendText(push + forwarded + fields),
		"partial first head":     sendText(push),
		"idle proxy":             sendSecondRequest(forwarded, ""),
	}
	for range 4 * connectionLimit {
		_, err := sendText("GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n").ReadByte()
		require.NoError(t, err)
	}
	for name, reader := range possibleCopies {
		response, err := http.ReadResponse(reader, nil)
		require.NoError(t, err, name)
		require.NoError(t, response.Body.Close(), name)
		require.Equal(t, http.StatusGatewayTimeout, response.StatusCode, name)
	}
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
