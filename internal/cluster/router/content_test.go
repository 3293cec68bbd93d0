package router

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/limiter"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/scheduler"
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

func TestRequestContent_givesTheLimiterTheFamily(t *testing.T) {
	router, _ := startRouter(t)
	sibling := scheduler.NewKey("a/sibling")
	sibling.Family = rand.Uint64() | 1
	router.network.HandleHTTP("POST "+shardapi.ContentPath, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set(shardapi.FamilyHeader, fmt.Sprint(sibling.Family))
	}))
	name := fmt.Sprint("a/fork-", sibling.Family)
	response, err := router.RequestContent(t.Context(), shardapi.Target{Name: name}, "/lfs-plan", nil)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.True(t, limiter.Get().IsInteractive(sibling))
	require.NoError(t, limiter.Get().AdmitBody(t.Context(), scheduler.NewKey(name), 1<<20))
	require.False(t, limiter.Get().IsInteractive(sibling), "the elastic work of one fork counts for its family")
}
