package httpserver

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

var gitRequests = []string{
	"GET /a/b.git/info/refs?service=git-upload-pack HTTP/1.1\r\nHost: h:1\r\nuser-agent: git/2.39.5\r\nAccept: */*\r\n\r\nnext",
	"POST /a/b.git/git-upload-pack HTTP/1.1\r\nHost: h\r\nAuthorization: Basic eDp5=\r\nContent-Length: 4\r\n\r\n0000next",
}

var requestFragments = []string{
	"", " ", "\t", "\r", "\n", "\r\n", ":", "?", "#", "%", "%2F", "/", "+", "-", "_", "0", "9", "A", "\x00", "\x7f", "\xc3\xa9", "99999999999999999999",
	"\r\nHost:", "\r\nhost: g", "\r\nContent-Length: 4", "\r\nContent-Length:", "\r\nTransfer-Encoding: chunked", "\r\nConnection: close", "\r\nAccept: x", "\r\nTrailer: A",
}

// requireStandardResult reports whether parser accepts text.
func requireStandardResult(t require.TestingT, parser *simpleParser, text string) (isSimple bool) {
	reader, standardReader := bufio.NewReader(strings.NewReader(text)), bufio.NewReader(strings.NewReader(text))
	_, _ = reader.Peek(1)
	actual := parser.parseRequest(reader)
	if actual == nil {
		require.Equal(t, len(text), reader.Buffered())
		return false
	}
	expected, err := http.ReadRequest(standardReader)
	require.NoError(t, err, "%q", text)
	require.NoError(t, validateFieldNames(expected), "%q", text)
	var head scannedHead
	head.scanBytes([]byte(text))
	require.NoError(t, head.checkFraming(expected), "%q", text)
	expectedBody, expectedErr := io.ReadAll(expected.Body)
	actualBody, actualErr := io.ReadAll(actual.Body)
	expected.Body, actual.Body = nil, nil
	require.Equal(t, []any{expected, expectedBody, expectedErr, standardReader.Buffered()}, []any{actual, actualBody, actualErr, reader.Buffered()}, "%q", text)
	return true
}

func TestSimpleParser_parseRequest_matchesNetHTTPOrDeclines(t *testing.T) {
	parser := &simpleParser{header: http.Header{}}
	for _, text := range gitRequests {
		require.True(t, requireStandardResult(t, parser, text))
		for index := range len(text) {
			requireStandardResult(t, parser, text[:index])
			for _, fragment := range requestFragments {
				requireStandardResult(t, parser, text[:index]+fragment+text[index:])
				requireStandardResult(t, parser, text[:index]+fragment+text[index+1:])
			}
		}
	}
	propertytest.Check(t, func(t *rapid.T) {
		text := rapid.SampledFrom(gitRequests).Draw(t, "request")
		for index := range rapid.IntRange(0, maxSimpleFields+2).Draw(t, "addedFieldCount") {
			text = strings.Replace(text, "\r\n", "\r\n"+strings.Repeat("x", index+1)+": y\r\n", 1)
		}
		for _, fragment := range rapid.SliceOfN(rapid.SampledFrom(requestFragments), 0, 3).Draw(t, "fragments") {
			index := rapid.IntRange(0, len(text)).Draw(t, "index")
			text = text[:index] + fragment + text[index:]
		}
		requireStandardResult(t, parser, text)
	})
}
