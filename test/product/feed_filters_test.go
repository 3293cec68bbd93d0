package product

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func TestNamespaceFeedFiltersByPartitionTypeAndRef(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeFlags: []string{"--restore-window=1h"}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	const partitionCount = 2
	var names [partitionCount]string
	for index := 0; names[0] == "" || names[1] == ""; index++ {
		name := fmt.Sprint("team/", index)
		names[model.ComputePartitionKey(name)%partitionCount] = name
	}
	labels := map[string]string{"run": "7"}
	for _, name := range names {
		f.requireStatus(201, f.AdminToken, "POST", "/v1/repos", map[string]any{"name": name, "labels": labels})
		for _, branch := range []string{"main", "results/a"} {
			request := newCommitRequest(branch, "", "a", branch)
			request.Orphan = true
			_, err := f.admin.CreateCommit(ctx, name, request)
			require.NoError(t, err)
		}
		f.Nodes[0].DeleteRepository(name)
		f.requireStatus(200, f.AdminToken, "POST", "/v1/repos/"+name+"/restore", map[string]any{"ttl_seconds": 1})
	}

	var cursors []string
	for partition, name := range names {
		options := client.FeedOptions{
			Partition: fmt.Sprintf("%d/%d", partition, partitionCount), RefPrefix: "refs/heads/results/",
			Types: []string{api.EventRefUpdate, api.EventRepoCreated, api.EventRepoDeleted, api.EventRepoExpired},
		}
		cursor := api.FirstEventCursor
		for _, expectedType := range []string{api.EventRepoCreated, api.EventRefUpdate, api.EventRepoDeleted, api.EventRepoCreated, api.EventRepoExpired} {
			event := pullEvents(t, f.admin.WatchNamespaceWithOptions(ctx, "team", cursor, options))()
			require.Equal(t, []any{expectedType, name, labels}, []any{event.Type, event.Repo, event.Labels})
			if cursor = event.Cursor; expectedType == api.EventRefUpdate {
				require.Equal(t, "refs/heads/results/a", event.Updates[0].Ref)
			}
		}
		cursors = append(cursors, cursor)
	}

	readUpdate := pullEvents(t, f.admin.WatchNamespace(ctx, "team", api.FirstEventCursor))
	for range 2 * partitionCount {
		require.Len(t, readUpdate().Updates, 1)
	}
	omitted := client.FeedOptions{RefPrefix: "refs/tags/", YieldsProgress: true}
	require.Equal(t, api.EventProgress, pullEvents(t, f.admin.WatchNamespaceWithOptions(ctx, "team", api.FirstEventCursor, omitted))().Type)

	for _, query := range []string{
		"partition=2/2", "partition=1", "partition=-1/2", "partition=0/1025", "types=push", "types=ref_update,",
		"cursor=" + cursors[0], "partition=1/2&cursor=" + cursors[0], "partition=0/3&cursor=" + cursors[0], "partition=0/2&cursor=1~team~0-1",
	} {
		f.requireStatus(400, f.AdminToken, "GET", "/v1/namespaces/team/events?"+query, nil)
	}
}
