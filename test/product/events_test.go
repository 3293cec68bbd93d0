package product

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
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

func TestRefFeedHasNoEventForInheritedRefs(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	_, base := f.createWithReadme("team/base")
	for index, request := range []api.ForkRequest{{Ref: "main"}, {Commit: base}} {
		request.Name = fmt.Sprint("team/fork-", index)
		f.forkWithToken(f.AdminToken, "team/base", request)
		tip := f.createCommit(request.Name, newCommitRequest("main", base, "a", "a"))
		event := pullEvents(t, f.admin.WatchRefs(t.Context(), request.Name, api.FirstEventCursor))()
		require.Equal(t, []api.RefUpdate{{Ref: "refs/heads/main", Old: api.NullString(base), New: api.NullString(tip), TokenID: api.AdminTokenID}}, event.Updates)
	}
}

func TestResponsesHaveExactNamesThatAreNotUTF8(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	repository, tree := f.Nodes[0].CreateRepository("team/app"), testcluster.NewWorkTree(t)
	tree.CommitFile("a\xe4", []byte("base\n"))
	tree.RunGit("checkout", "-b", "renamed")
	tree.RunGit("mv", "a\xe4", "b\xe4")
	tree.RunGit("commit", "--message=Rename")
	for _, branch := range []string{"left", "right"} {
		tree.RunGit("checkout", "-b", branch, "main")
		tree.CommitFile("a\xe4", []byte(branch+"\n"))
	}
	tree.RunGit("push", repository.GetAuthenticatedRemote(), "main:b\xe4r")
	tree.RunGit("push", repository.GetAuthenticatedRemote(), "--all")
	encode := func(name string) string { return base64.StdEncoding.EncodeToString([]byte(name)) }

	event := pullEvents(t, f.admin.WatchRefs(t.Context(), "team/app", api.FirstEventCursor))()
	require.Equal(t, encode("refs/heads/b\xe4r"), event.Updates[0].RefBase64)
	files := decodeJSON[api.Comparison](t, f.getContent("/compare?base=main&head=renamed")).Files
	require.Equal(t, []string{encode("b\xe4"), encode("a\xe4")}, []string{files[0].RenamedToBase64, files[1].RenamedFromBase64})
	_, err := f.admin.CreateMerge(t.Context(), "team/app", api.MergeRequest{Branch: "left", SourceRef: "right", Strategy: api.StrategyMerge})
	failure, _ := errors.AsType[*client.Error](err)
	require.Equal(t, [][]byte{[]byte("a\xe4")}, failure.PathsBase64)
}
