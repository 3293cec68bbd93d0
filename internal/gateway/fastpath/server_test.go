package fastpath

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sampleHead = "POST /a/b.git/git-upload-pack?x=y HTTP/1.1\r\nHost: h:80\r\nauthorization: Basic eDp5\r\nContent-Length: 12\r\n\r\n"

// Whatever parse accepts, net/http reads the same way.
func TestParse_AgreesWithNetHTTP(t *testing.T) {
	fragments := []string{"\r\n", "\n", "\r", " ", "\t", ":", "%41", "?", "#", "/", "+", "-", "\x00", "\xff", "0",
		"\r\nContent-Length: 3", "\r\nTransfer-Encoding: chunked", "\r\nHost: other", "\r\nConnection: close"}
	random := rand.New(rand.NewPCG(1, 2))
	var head requestHead
	acceptedCount := 0
	for range 50_000 {
		data := []byte(sampleHead)
		for range random.IntN(4) {
			index := random.IntN(len(data))
			data = slices.Replace(data, index, index+random.IntN(2), []byte(fragments[random.IntN(len(fragments))])...)
		}
		size := head.parse(data)
		if size == 0 {
			continue
		}
		acceptedCount++
		reader := bufio.NewReader(bytes.NewReader(data))
		expected, err := http.ReadRequest(reader)
		require.NoError(t, err, "%q", data)
		expected.Header.Set("Host", expected.Host)
		describe := func(r *http.Request) []any {
			return []any{r.Method, r.URL.Path, r.URL.RawQuery, r.Header, r.ContentLength, r.Close, r.TransferEncoding}
		}
		require.Equal(t, describe(expected), describe(&head.request), "%q", data)
		require.Equal(t, len(data)-reader.Buffered(), size, "%q", data)
	}
	require.Greater(t, acceptedCount, 15_000)
}

// startServer answers with the name of the server that ran the handler and the request's body.
func startServer(t *testing.T) (*Server, net.Conn) {
	newHandler := func(name string) http.HandlerFunc {
		return func(w http.ResponseWriter, r *http.Request) {
			switch r.URL.Path {
			case "/abort":
				panic(http.ErrAbortHandler)
			case "/unread":
				w.WriteHeader(http.StatusForbidden)
				return
			}
			body, err := io.ReadAll(r.Body)
			text := fmt.Sprintf("%s %s %v", name, body, err)
			if r.URL.Path == "/sized" {
				w.Header().Set("Content-Length", fmt.Sprint(len(text)))
			}
			fmt.Fprint(w, text)
		}
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	fast := NewServer(newHandler("fast"), func(r *http.Request) bool { return r.URL.Path != "/declined" }, time.Minute)
	standard := &http.Server{Handler: newHandler("standard")}
	fallback := fast.Intercept(listener)
	go func() { _ = standard.Serve(fallback) }()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() {
		conn.Close()
		fast.Shutdown(t.Context())
		require.NoError(t, standard.Close())
	})
	return fast, conn
}

func formatRequest(path, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%s", path, len(body), body)
}

func readResponseBody(t *testing.T, reader *bufio.Reader) string {
	response, err := http.ReadResponse(reader, nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

func TestServer_HandsOverPipelinedConnection(t *testing.T) {
	_, conn := startServer(t)
	large := strings.Repeat("x", 2*maxBufferedBytes)
	reader := bufio.NewReader(conn)
	fmt.Fprint(conn, formatRequest("/sized", large))
	require.Equal(t, "fast "+large+" <nil>", readResponseBody(t, reader))
	fmt.Fprint(conn, formatRequest("/unread", "0")+formatRequest("/a", "1")+formatRequest("/declined", "2")+formatRequest("/a", "3"))
	for _, expected := range []string{"", "fast 1 <nil>", "standard 2 <nil>", "standard 3 <nil>"} {
		require.Equal(t, expected, readResponseBody(t, reader))
	}
}

func TestServer_ReportsTruncatedBody(t *testing.T) {
	_, conn := startServer(t)
	fmt.Fprint(conn, strings.TrimSuffix(formatRequest("/a", "12"), "2"))
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	require.Equal(t, "fast 1 unexpected EOF", readResponseBody(t, bufio.NewReader(conn)))
}

func TestServer_AbortsConnection(t *testing.T) {
	_, conn := startServer(t)
	fmt.Fprint(conn, formatRequest("/abort", ""))
	_, err := conn.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}

func TestShutdown_ClosesIdleConnection(t *testing.T) {
	server, conn := startServer(t)
	reader := bufio.NewReader(conn)
	fmt.Fprint(conn, formatRequest("/a", ""))
	require.Equal(t, "fast  <nil>", readResponseBody(t, reader))
	server.Shutdown(t.Context())
	_, err := reader.ReadByte()
	require.ErrorIs(t, err, io.EOF)
}
