package product

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func summarizeAuditRecords(records []api.AuditRecord) (lines []string) {
	for _, record := range records {
		lines = append(lines, fmt.Sprintf("%s %s %s %s", record.Method, record.Path, record.Repo, record.Outcome))
	}
	return lines
}

func TestAuditEndpointListsEachChangeOnce(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 4, NodeFlags: []string{"--restore-window=1h"}})
	const path = "/v1/repos/team/app"
	manager := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite, Label: "harness"})
	expected, keyCount := []string{"POST /v1/tokens  applied"}, 0
	sendTwice := func(expectedStatus int, method, path string, body any, changedNames ...string) (response []byte) {
		keyCount++
		for range 2 {
			response = f.requireStatus(expectedStatus, manager.Token, method, path, body, api.IdempotencyKeyHeader, fmt.Sprint(keyCount))
		}
		for _, name := range changedNames {
			expected = append(expected, fmt.Sprintf("%s %s %s applied", method, path, name))
		}
		return response
	}
	created := decodeJSON[api.Repository](t, sendTwice(201, "POST", "/v1/repos", api.CreateRequest{Name: "team/app"}, "team/app"))
	sendTwice(409, "POST", "/v1/repos", api.CreateRequest{Name: "team/app"})
	sendTwice(201, "POST", path+"/commits", newCommitRequest("main", "", "b", "b"))
	commit := decodeJSON[struct{ ID string }](t, sendTwice(201, "POST", path+"/commits", newOrphanRequest("topic", "a", "a")))
	sendTwice(204, "DELETE", path+"/refs/heads%2Ftopic?expected_id="+commit.ID, nil)
	sendTwice(200, "POST", path+"/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, "team/app")
	minted := decodeJSON[api.Token](t, sendTwice(201, "POST", "/v1/tokens", api.TokenRequest{Repo: "team/app", Access: api.AccessRead}, "team/app"))
	for _, name := range []string{"team/purged", "team/expired", "team/fork"} {
		sendTwice(201, "POST", path+"/forks", api.ForkRequest{Name: name}, name)
	}
	sendTwice(204, "DELETE", "/v1/repos/team/purged", nil, "team/purged")
	sendTwice(200, "POST", "/v1/repos/team/purged/restore", nil, "team/purged")
	sendTwice(204, "DELETE", "/v1/repos/team/purged?purge=true", nil, "team/purged")
	sendTwice(200, "PATCH", "/v1/repos/team/expired", api.UpdateRequest{TTLSeconds: new(int64(1))}, "team/expired")
	expected = append(expected, "EXPIRE /v1/repos/team/expired team/expired applied")
	testcluster.WaitUntil(t, func() error {
		if count := len(f.Nodes[0].ListAuditRecords("team")); count < len(expected) {
			return fmt.Errorf("there are %d records, expected %d", count, len(expected))
		}
		return nil
	})
	f.requireStatus(204, minted.Token, "DELETE", "/v1/tokens/self", nil)
	expected = append(expected, "DELETE /v1/tokens/self  applied")
	sendTwice(200, "DELETE", "/v1/namespaces/team", nil, "team/app", "team/fork")
	f.Nodes[0].CreateRepository("other/app")

	records := f.Nodes[0].ListAuditRecords("team")
	require.ElementsMatch(t, expected, summarizeAuditRecords(records))
	require.NotContains(t, fmt.Sprint(records), manager.Token)
	var issuedIDs []string
	for _, record := range records {
		issuedIDs = append(issuedIDs, record.IssuedTokenID)
		if record.Path == "/v1/repos" {
			require.Equal(t, []string{created.ID, manager.ID, "harness", "127.0.0.1"}, []string{record.RepoID, record.TokenID, record.TokenLabel, record.ClientAddress})
			require.Contains(t, record.Body, `"name":"team/app"`)
		}
	}
	require.Subset(t, issuedIDs, []string{manager.ID, created.ID, minted.ID})
	for index := range records[1:] {
		page := decodeJSON[api.AuditPage](t, f.requireStatus(200, manager.Token, "GET", "/v1/namespaces/team/audit?limit=1&cursor="+records[index].Cursor, nil))
		require.Equal(t, records[index+1:index+2], page.Records)
		require.Equal(t, index+2 == len(records), page.NextCursor == "")
	}
	for _, cursor := range []string{"0", "x", records[0].Cursor + "x", api.CursorPrefix + "18446744073709551615-1"} {
		f.requireStatus(400, manager.Token, "GET", "/v1/namespaces/team/audit?cursor="+cursor, nil)
	}

	for range 2 {
		f.requireStatus(204, f.AdminToken, "DELETE", "/v1/tokens/"+manager.ID, nil)
	}
	f.requireStatus(401, manager.Token, "GET", "/v1/namespaces/team/audit", nil)
	f.requireStatus(404, f.AdminToken, "POST", "/v1/cluster/nodes/absent/drain", nil)
	require.ElementsMatch(t, []string{
		"DELETE /v1/tokens/" + manager.ID + "  applied", "POST /v1/cluster/nodes/absent/drain  started", "POST /v1/cluster/nodes/absent/drain  refused",
	}, summarizeAuditRecords(f.Nodes[0].ListAuditRecords(model.ClusterAuditLog)))
}

func TestAuditRecordHasTheWholeQueryAndNoToken(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 2})
	manager := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite, Label: f.AdminToken})
	f.Nodes[0].CreateRepository("team/app")
	f.requireStatus(204, manager.Token, "DELETE", "/v1/repos/team/app?"+strings.Repeat("&", 9000)+"purge=true", nil)
	records := f.Nodes[0].ListAuditRecords("team")
	require.Contains(t, summarizeAuditRecords(records), "DELETE /v1/repos/team/app?purge=true team/app applied")
	require.NotContains(t, fmt.Sprint(records), f.AdminToken)
}

func TestAuditRecordTruncatesALongPath(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 1})
	path := "/v1/cluster/nodes/" + strings.Repeat("n", 9000) + "/drain"
	f.requireStatus(404, f.AdminToken, "POST", path, nil)
	records := f.Nodes[0].ListAuditRecords(model.ClusterAuditLog)
	require.NotEmpty(t, records)
	require.Equal(t, path[:8<<10]+"...", records[len(records)-1].Path)
}

func TestAuditRecordsOfAClusterOperationAreInOrder(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: 16})
	const path = "/v1/cluster/nodes/absent/drain"
	var expected []string
	for range 50 {
		f.requireStatus(404, f.AdminToken, "POST", path, nil)
		expected = append(expected, "started", "refused")
	}
	outcomesByRequest := map[string][]string{}
	for _, record := range f.Nodes[0].ListAuditRecords(model.ClusterAuditLog) {
		outcomesByRequest[record.RequestID] = append(outcomesByRequest[record.RequestID], record.Outcome)
	}
	require.Equal(t, expected, slices.Concat(slices.Collect(maps.Values(outcomesByRequest))...))
}

func TestAuditRecordsOfARepositoryAreBounded(t *testing.T) {
	const shardCount, limitBytes = 32, 16 << 20
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ShardCount: shardCount, NodeFlags: []string{"--max-repository-bytes=1MiB"}})
	agent := testcluster.NewClient(t, f.Nodes[0].URL, f.Nodes[0].CreateRepository("team/app").Token)
	fork := api.ForkRequest{Name: "team/fork", Labels: map[string]string{}}
	require.NotEqual(t, model.FindShard("team/app", shardCount), model.FindShard(fork.Name, shardCount))
	for index := range 16 {
		fork.Labels[fmt.Sprint("key", index)] = strings.Repeat("<", 200) // JSON escapes each, which fills the record.
	}
	var err error
	for range 4096 {
		if err = agent.TryCall("POST", "/v1/repos/team/app/forks", fork, nil); err != nil {
			break
		}
		f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/team/fork?purge=true", nil)
	}
	require.ErrorContains(t, err, "audit records")
	byteCount := 0
	for _, record := range f.Nodes[0].ListAuditRecords("team") {
		byteCount += len(record.Body)
	}
	require.InEpsilon(t, limitBytes, byteCount, 0.1)
	testcluster.WaitUntil(t, func() error { // Other shards use their equal share, and then find the sum of the node.
		other := api.ForkRequest{Name: "team/other", Labels: fork.Labels}
		if err := agent.TryCall("POST", "/v1/repos/team/app/forks", other, nil); err != nil {
			require.ErrorContains(t, err, "audit records")
			return nil
		}
		f.requireStatus(204, f.AdminToken, "DELETE", "/v1/repos/team/other?purge=true", nil)
		return errors.New("another shard accepts forks")
	})
	require.Less(t, len(f.Nodes[0].ListAuditRecords("team")), 3*limitBytes/(8<<10))
	f.requireStatus(201, f.AdminToken, "POST", "/v1/repos/team/app/forks", fork)
	agent.DeleteRepository("team/app")
}
