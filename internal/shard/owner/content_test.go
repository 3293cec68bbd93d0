package owner

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/worker/actorapi"
)

func TestContent_pinnedQueryRepeatsTheResponseAfterAPush(t *testing.T) {
	t.Parallel()
	n := startSingleOwner(t)
	target := n.createTarget("a/b")
	readContent := func(requestURI string) (body []byte, pinnedQuery string) {
		response, err := n.Config.Workers.RequestContent(t.Context(), *n.getState(target), requestURI, nil)
		require.NoError(t, err, requestURI)
		defer response.Body.Close()
		body, err = io.ReadAll(response.Body)
		require.NoError(t, err, requestURI)
		return body, response.Header.Get(actorapi.PinnedQueryHeader)
	}
	tip := n.pushCommit(target, object.ID{})
	for _, request := range []struct{ path, query string }{
		{"/archive?", ""},
		{"/raw?", "ref=main&path=file"},
		{"/diff?", "base=" + tip.String()},
		{"/diff?", "base=main&head=" + tip.String()},
	} {
		expected, pinnedQuery := readContent(request.path + request.query)
		tip = n.pushCommit(target, tip)
		changed, _ := readContent(request.path + request.query)
		require.NotEqual(t, expected, changed, request)
		actual, _ := readContent(request.path + pinnedQuery + "&" + request.query)
		require.Equal(t, expected, actual, request)
	}
}
