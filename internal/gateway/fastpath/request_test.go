package fastpath

import (
	"bufio"
	"bytes"
	"math/rand/v2"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/gateway/smarthttp"
)

const sampleHead = "POST /a/b.git/git-upload-pack?x=y HTTP/1.1\r\nHost: h:80\r\nauthorization: Basic eDp5\r\n" +
	"Accept: */*\r\nGit-Protocol: version=2\r\nContent-Length: 12\r\n\r\n"

// Whatever parseHead accepts, net/http reads the same way.
func TestParseHead_agreesWithNetHTTP(t *testing.T) {
	fragments := []string{"\r\n", "\n", "\r", " ", "\t", ":", "%41", "?", "#", "/", "+", "-", "\x00", "\xff", "0", " HTTP/1.1\r\n",
		"\r\nContent-Length: 3", "\r\nContent-Length:", "\r\nTransfer-Encoding: chunked", "\r\nHost: other", "\r\nConnection: close",
		"\r\nContent-Encoding: gzip", "\r\nX-Request-Id: 7"}
	random := rand.New(rand.NewPCG(1, 2))
	var actual smarthttp.Request
	acceptedCount := 0
	for range 50_000 {
		data := []byte(sampleHead)
		for range random.IntN(4) {
			index := random.IntN(len(data))
			data = slices.Replace(data, index, index+random.IntN(2), []byte(fragments[random.IntN(len(fragments))])...)
		}
		size := parseHead(data, &actual)
		if size == 0 {
			continue
		}
		acceptedCount++
		reader := bufio.NewReader(bytes.NewReader(data))
		parsed, err := http.ReadRequest(reader)
		require.NoError(t, err, "%q", data)
		expected := smarthttp.Request{
			Method: parsed.Method, Path: parsed.URL.Path, ContentLength: parsed.ContentLength,
			Authorization: parsed.Header.Get("Authorization"), GitProtocol: parsed.Header.Get("Git-Protocol"), UserAgent: parsed.UserAgent(),
			ContentEncoding: parsed.Header.Get("Content-Encoding"), RequestID: parsed.Header.Get(api.RequestIDHeader),
		}
		expected.Operation, expected.Name, _ = smarthttp.MatchRoute(parsed.Method, parsed.URL.Path, parsed.URL.RawQuery)
		require.Equal(t, expected, actual, "%q", data)
		require.False(t, parsed.Close || parsed.TransferEncoding != nil, "%q", data)
		require.Equal(t, len(data)-reader.Buffered(), size, "%q", data)
	}
	require.Greater(t, acceptedCount, 15_000)
}
