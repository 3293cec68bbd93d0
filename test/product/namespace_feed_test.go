package product

import (
	"bufio"
	"fmt"
	"iter"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
)

// pullEvents returns a function that waits for the next event of feed.
func pullEvents(t *testing.T, feed iter.Seq2[api.RefEvent, error]) func() api.RefEvent {
	next, stop := iter.Pull2(feed)
	t.Cleanup(stop)
	return func() api.RefEvent {
		event, err, _ := next()
		require.NoError(t, err)
		return event
	}
}

// getFirstCursor returns the cursor at which a stream without one starts.
func (f *fixture) getFirstCursor(path string) string {
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, f.Nodes[0].URL+path, nil)
	require.NoError(f.t, err)
	request.Header.Set("Authorization", "Bearer "+f.AdminToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	line, err := bufio.NewReader(response.Body).ReadString('\n')
	require.NoError(f.t, err)
	return strings.TrimSpace(strings.TrimPrefix(line, "id: "))
}

func TestNamespaceFeedReportsEachPushOnceWhenNodesAreKilled(t *testing.T) {
	f := startFixture(t)
	const repositoryCount, commitsPerRound = 12, 4
	tips := make([]string, repositoryCount)
	for index := range tips {
		f.Nodes[0].CreateRepository(fmt.Sprint("team/", index))
	}
	f.createWithReadme("team2/other")
	startCommits := func() *errgroup.Group {
		var group errgroup.Group
		for index := range tips {
			group.Go(func() error {
				for range commitsPerRound {
					commit, err := f.admin.CreateCommit(t.Context(), fmt.Sprint("team/", index), newCommitRequest("main", tips[index], "a", tips[index]))
					if err != nil {
						return err
					}
					tips[index] = commit.ID
				}
				return nil
			})
		}
		return &group
	}
	readEvent := pullEvents(t, f.admin.WatchNamespace(t.Context(), "team", api.FirstEventCursor))
	reportedTips := map[string]api.NullString{}
	expectEvents := func(count int) {
		for range count {
			event := readEvent()
			require.Len(t, event.Updates, 1)
			require.Equal(t, reportedTips[event.Repo], event.Updates[0].Old, event.Repo)
			reportedTips[event.Repo] = event.Updates[0].New
		}
	}
	// Without a reader, the events are still in the outboxes when every node dies.
	require.NoError(t, startCommits().Wait())
	f.KillAll()
	f.StartAll()
	expectEvents(repositoryCount * commitsPerRound)
	for _, node := range f.Nodes {
		f.WaitUntilHealthy()
		commits := startCommits()
		expectEvents(1)
		node.Kill()
		require.NoError(t, commits.Wait())
		expectEvents(repositoryCount*commitsPerRound - 1)
		node.Start()
		node.WaitUntilReady()
	}
	for index, tip := range tips {
		require.EqualValues(t, tip, reportedTips[fmt.Sprint("team/", index)])
	}
	f.createWithReadme("team/last")
	require.Equal(t, "team/last", readEvent().Repo)
}

func TestFeedsNamePusherAndForcedUpdates(t *testing.T) {
	f := startFixture(t)
	f.createWithReadme("team/base")
	// Once the feed has this event, a stream without a cursor starts after it, however slow the machine.
	pullEvents(t, f.admin.WatchNamespace(t.Context(), "team", api.FirstEventCursor))()
	cursor := f.getFirstCursor("/v1/namespaces/team/events")
	fork := f.forkWithToken(f.AdminToken, "team/base", api.ForkRequest{Name: "team/app", Access: api.AccessPush, TokenLabel: `agent "é"`})
	clone := testcluster.CloneWorkTree(t, fork.GetAuthenticatedRemote())
	clone.CommitFile("a", nil)
	clone.RunGit("push", "origin", "main", "main~1:refs/tags/v1", "main~1:refs/heads/topic")
	clone.RunGit("push", "origin", "+main~1:main", "+main:refs/tags/v1", "main:topic")
	manyRefs := []string{"push", "origin"}
	for index := range 300 {
		manyRefs = append(manyRefs, fmt.Sprint("main:refs/heads/many/", index))
	}
	clone.RunGit(manyRefs...)

	readOwn := pullEvents(t, f.admin.WatchRefs(t.Context(), fork.Name, api.FirstEventCursor))
	readShared := pullEvents(t, f.admin.WatchNamespace(t.Context(), "team", cursor))
	for _, expectedForced := range [][]string{nil, {"refs/heads/main", "refs/tags/v1"}, nil} {
		own, shared := readOwn(), readShared()
		require.Equal(t, api.RefEvent{Cursor: shared.Cursor, Time: own.Time, Updates: own.Updates, Type: api.EventRefUpdate, Repo: fork.Name, RepoID: fork.ID, Labels: map[string]string{}}, shared)
		var forced []string
		for _, update := range own.Updates {
			require.Equal(t, []string{fork.ID, `agent "é"`}, []string{update.TokenID, update.TokenLabel})
			if update.Forced {
				forced = append(forced, update.Ref)
			}
		}
		require.ElementsMatch(t, expectedForced, forced)
	}

	f.Nodes[0].DeleteRepository(fork.Name)
	readShared = pullEvents(t, f.admin.WatchNamespace(t.Context(), "team", cursor))
	require.Len(t, readShared().Updates, 3)
	require.Len(t, readShared().Updates, 3)
	require.Len(t, readShared().Updates, 300)
	for _, path := range []string{"other/events?cursor=" + cursor, "team/events?cursor=" + cursor + "000", "team/events?cursor=7"} {
		f.requireStatus(400, f.AdminToken, "GET", "/v1/namespaces/"+path, nil)
	}
}

func TestOpenFeedsEndWithTheirToken(t *testing.T) {
	f := startFixture(t)
	f.createWithReadme("team/app")
	requireEnd := func(feed iter.Seq2[api.RefEvent, error], onEvent func()) {
		var lastError error
		for _, lastError = range feed {
			onEvent()
		}
		require.Equal(t, "unauthenticated", client.GetCode(lastError))
	}
	expiring := f.mintToken(api.TokenRequest{Repo: "team/app", Access: api.AccessRead, TTLSeconds: 1})
	commitCount := 0
	createEvent := func() {
		commitCount++
		f.createCommit("team/app", newOrphanRequest(fmt.Sprint(commitCount), "a", "a"))
	}
	requireEnd(f.admin.WithToken(expiring.Token).WatchRefs(t.Context(), "team/app", api.FirstEventCursor), createEvent)
	revoked := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessRead})
	cursor := f.getFirstCursor("/v1/namespaces/team/events")
	createEvent()
	requireEnd(f.admin.WithToken(revoked.Token).WatchNamespace(t.Context(), "team", cursor), func() {
		require.NoError(t, f.admin.RevokeToken(t.Context(), revoked.ID))
		createEvent()
	})
}
