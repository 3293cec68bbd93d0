package product

import (
	"fmt"
	"io"
	"iter"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
)

func TestRefFeedHasNoGapWhenEachNodeIsKilled(t *testing.T) {
	f := startFixture(t)
	f.Nodes[0].CreateRepository("team/app")
	readEvent, stop := iter.Pull2(f.admin.WatchRefs(t.Context(), "team/app", api.FirstEventCursor))
	defer stop()
	tip := ""
	commitAndExpectEvents := func() {
		var expected []api.RefUpdate
		for range 3 {
			parent := tip
			tip = f.createCommit("team/app", newCommitRequest("main", parent, "a", parent))
			expected = append(expected, api.RefUpdate{Ref: "refs/heads/main", Old: api.NullString(parent), New: api.NullString(tip), TokenID: api.AdminTokenID})
		}
		for _, update := range expected {
			event, err, _ := readEvent()
			require.NoError(t, err)
			require.Equal(t, []api.RefUpdate{update}, event.Updates)
		}
	}
	// One of the nodes is the feed's gateway and one is the repository's owner.
	for _, node := range f.Nodes {
		commitAndExpectEvents()
		node.Kill()
		commitAndExpectEvents()
		node.Start()
		node.WaitUntilReady()
		f.WaitUntilHealthy()
	}
	f.Nodes[0].DeleteRepository("team/app")
	_, err, _ := readEvent()
	require.Equal(t, client.CodeNotFound, client.GetCode(err))
}

func TestRefFeedResumesFromLastEventIDAndEndsOnRevocation(t *testing.T) {
	f := startFixture(t)
	repository, first := f.createWithReadme("team/app")
	cursor := decodeJSON[api.RefList](t, f.getContent("/refs")).EventCursor
	second := f.createCommit("team/app", newCommitRequest("main", first, "a", "a"))

	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, f.Nodes[1].URL+"/v1/repos/team/app/events?cursor=0", nil)
	require.NoError(t, err)
	request.Header = http.Header{"Authorization": {"Bearer " + repository.Token}, "Last-Event-Id": {cursor}}
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	var id, data string
	_, err = fmt.Fscanf(response.Body, "id: "+cursor+"\nevent: ready\ndata: %s\n\nid: %s\nevent: ref_update\ndata: %s\n", &data, &id, &data)
	require.NoError(t, err)
	event := decodeJSON[api.RefEvent](t, []byte(data))
	require.Equal(t, []string{id, second}, []string{event.Cursor, string(event.Updates[0].New)})

	require.NoError(t, f.admin.RevokeToken(t.Context(), repository.ID))
	third := f.createCommit("team/app", newCommitRequest("main", second, "a", "b"))
	rest, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(rest), "event: failure\ndata: {\"error\":{\"code\":\"unauthenticated\"")
	require.NotContains(t, string(rest), third)

	f.Nodes[0].DeleteRepository("team/app")
	f.createWithReadme("team/app")
	f.requireStatus(409, f.AdminToken, "GET", "/v1/repos/team/app/events?cursor="+cursor, nil)
}
