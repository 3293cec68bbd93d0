package httpserver

import (
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"gitfleet/internal/support/propertytest"
)

// Whatever a handler writes and flushes, net/http's client reads the same body, and then the next response.
func TestResponse_framesEveryBody(t *testing.T) {
	var handler atomic.Pointer[http.HandlerFunc]
	config := Config{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/generated" {
			(*handler.Load())(writer, request)
		} else {
			echoBody(writer, request)
		}
	})}
	partSizes := rapid.SampledFrom([]int{0, 1, 100, maxBufferedBytes - 1, maxBufferedBytes, maxBufferedBytes + 1, 300_000})
	runOnPlainAndTLS(t, config, func(t *testing.T, server testServer) {
		propertytest.Check(t, func(t *rapid.T) {
			method := rapid.SampledFrom([]string{"GET", "HEAD"}).Draw(t, "method")
			minorVersion := rapid.IntRange(0, 1).Draw(t, "minorVersion")
			statusCode := rapid.SampledFrom([]int{200, 204, 304, 404}).Draw(t, "statusCode")
			declaresLength, flushes := rapid.Bool().Draw(t, "declaresLength"), rapid.Uint8().Draw(t, "flushes")
			var parts []string
			for index, size := range rapid.SliceOfN(partSizes, 0, 5).Draw(t, "sizes") {
				parts = append(parts, strings.Repeat(strconv.Itoa(index), size))
			}
			expected := strings.Join(parts, "")
			length := strconv.Itoa(len(expected))
			handler.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
				if writer.Header().Set("Location", "a\r\nInjected: b"); declaresLength {
					writer.Header().Set("Content-Length", length)
				}
				writer.WriteHeader(statusCode)
				for index, part := range parts {
					if fmt.Fprint(writer, part); flushes>>index&1 == 1 {
						_ = http.NewResponseController(writer).Flush()
					}
				}
			})))
			client := server.connectClient(fmt.Sprintf("%s /generated HTTP/1.%d\r\nHost: h\r\n\r\n%s", method, minorVersion, formatRequest("/", "next")))
			defer client.Close()
			response, err := http.ReadResponse(client.reader, &http.Request{Method: method})
			require.NoError(t, err)
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			if method == "HEAD" || statusCode == 204 || statusCode == 304 {
				expected = ""
			}
			require.Equal(t, statusCode, response.StatusCode)
			require.Empty(t, response.Header.Get("Injected"))
			require.True(t, string(body) == expected, "the body has %d bytes, expected %d", len(body), len(expected))
			if require.Equal(t, minorVersion == 0, response.Close); minorVersion == 1 {
				require.Equal(t, "200 next <nil>", client.readResponse())
			}
		})
	})
}
