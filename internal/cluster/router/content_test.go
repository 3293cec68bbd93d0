package router

import (
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/shard/shardapi"
)

func TestRequestContent_resumesOnlyUnchangedResponse(t *testing.T) {
	// Each response but "abcdef" breaks after its text.
	for name, testCase := range map[string]struct {
		responses []string
		expected  string
	}{
		"unchanged":     {[]string{"ab", "abcd", "abcdef"}, "abcdef"},
		"changed":       {[]string{"xy", "abcdef"}, "xy"},
		"always broken": {[]string{"ab", "ab", "ab"}, "ab"},
	} {
		t.Run(name, func(t *testing.T) {
			router, _ := startRouter(t)
			responses := make(chan string, len(testCase.responses))
			for _, text := range testCase.responses {
				responses <- text
			}
			router.network.HandleHTTP("POST "+shardapi.ContentPath, http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
				_, _ = io.Copy(io.Discard, request.Body)
				text := <-responses
				_, _ = io.WriteString(w, text)
				if w.(http.Flusher).Flush(); text != "abcdef" {
					panic(http.ErrAbortHandler)
				}
			}))
			response, err := router.RequestContent(t.Context(), shardapi.Target{Name: "a/b"}, "/archive", nil)
			require.NoError(t, err)
			defer response.Body.Close()
			actual, err := io.ReadAll(response.Body)
			require.Equal(t, testCase.expected, string(actual))
			require.Equal(t, testCase.expected == "abcdef", err == nil)
			require.Empty(t, responses)
			count, repeatedErr := response.Body.Read(make([]byte, 1))
			require.Zero(t, count)
			require.Error(t, repeatedErr)
		})
	}
}
