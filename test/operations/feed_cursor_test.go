package operations

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

// readFeedUntil follows the feed of namespace from cursor up to the first line that contains text, and returns the last cursor.
func readFeedUntil(t *testing.T, c *testcluster.Cluster, gateway *testcluster.Node, namespace, cursor, text string) (statusCode int, lastCursor string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, gateway.URL+"/v1/namespaces/"+namespace+"/events?cursor="+cursor, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+c.AdminToken)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); response.StatusCode == http.StatusOK && !strings.Contains(lines.Text(), text); {
		require.True(t, lines.Scan())
		if id, found := strings.CutPrefix(lines.Text(), "id: "); found {
			lastCursor = id
		}
	}
	return response.StatusCode, lastCursor
}

// waitForFeedStatus returns the first status of the feed that is not 503.
func waitForFeedStatus(t *testing.T, c *testcluster.Cluster, gateway *testcluster.Node, namespace, cursor string) (statusCode int) {
	testcluster.WaitUntil(t, func() error {
		if statusCode, _ = readFeedUntil(t, c, gateway, namespace, cursor, "id: "); statusCode == http.StatusServiceUnavailable {
			return fmt.Errorf("the feed of namespace %s is unavailable", namespace)
		}
		return nil
	})
	return statusCode
}

func TestRemove_keepsNamespaceCursorsIfItDropsNothing(t *testing.T) {
	t.Parallel()
	c := testcluster.Start(t, testcluster.Options{ShardCount: 1})
	gateway, lost := c.Nodes[0], c.Nodes[2]
	statusCode, cursor := readFeedUntil(t, c, gateway, "team", "0", "id: ")
	require.Equal(t, http.StatusOK, statusCode)
	c.WaitUntilHealthy()
	c.KillAll()
	startNodes(c.Nodes[:2]...)
	forceRemoveNode(t, gateway, lost)
	require.Equal(t, http.StatusOK, waitForFeedStatus(t, c, gateway, "team", cursor))
}

func TestForceRecover_leavesNoSilentGapAfterASurvivingNamespaceCursor(t *testing.T) {
	d := startDataLoss(t)
	namespace := "team"
	for suffix := 0; model.FindFeedShard(namespace, lossShardCount) != d.rolledBackShard || model.FindShard(namespace+"/app", lossShardCount) != d.intactShard; suffix++ {
		namespace = fmt.Sprint("team", suffix)
	}
	name := d.gateway.CreateRepository(namespace + "/app").Name
	statusCode, cursor := readFeedUntil(t, d.Cluster, d.gateway, namespace, "0", "id: ")
	require.Equal(t, http.StatusOK, statusCode)
	var tip, droppedCursor string
	d.dropWrites(func() {
		tip = d.pushCommit(name, 100)
		_, droppedCursor = readFeedUntil(t, d.Cluster, d.gateway, namespace, cursor, tip)
	})
	d.recoverAllShards()
	require.Equal(t, http.StatusConflict, waitForFeedStatus(t, d.Cluster, d.gateway, namespace, droppedCursor))
	statusCode = waitForFeedStatus(t, d.Cluster, d.gateway, namespace, cursor)
	t.Log("status of the surviving cursor:", statusCode)
	if statusCode != http.StatusConflict { // A new leader of the intact shard sends the event again.
		statusCode, _ = readFeedUntil(t, d.Cluster, d.gateway, namespace, cursor, tip)
		require.Equal(t, http.StatusOK, statusCode)
	}
	statusCode, _ = readFeedUntil(t, d.Cluster, d.gateway, namespace, "0", d.pushCommit(name, 100))
	require.Equal(t, http.StatusOK, statusCode)
}
