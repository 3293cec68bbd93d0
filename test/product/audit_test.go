package product

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestAuditLogRecordsChangesWithTokenAndClientAddress(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{
		NodeCount: 1, NodeFlags: []string{"--restore-window=1h", "--log-format=json", "--trusted-proxies=127.0.0.1, 10.0.0.0/8"},
	})
	const path = "/v1/repos/team/app"
	manager := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite, Label: "harness"})
	sendThroughProxies := func(expectedStatus int, method, path string, body any) []byte {
		// The client has forged the first address.
		return f.requireStatus(expectedStatus, manager.Token, method, path, body, "X-Forwarded-For", "192.0.2.1, 198.51.100.7, 10.1.2.3")
	}
	created := decodeJSON[api.Repository](t, sendThroughProxies(201, "POST", "/v1/repos", api.CreateRequest{Name: "team/app"}))
	sendThroughProxies(201, "POST", path+"/commits", newCommitRequest("main", "", "a", "a"))
	sendThroughProxies(204, "DELETE", path, nil)
	sendThroughProxies(404, "DELETE", path, nil)
	sendThroughProxies(200, "POST", path+"/restore", nil)
	sendThroughProxies(200, "PATCH", path, api.UpdateRequest{TTLSeconds: new(int64(1))})
	sendThroughProxies(204, "DELETE", "/v1/tokens/self?keep_derived=true", nil)

	records := map[string]map[string]string{}
	testcluster.WaitUntil(t, func() error {
		log, err := os.ReadFile(f.Nodes[0].LogPath)
		require.NoError(t, err)
		require.NotContains(t, string(log), created.Token)
		for line := range strings.Lines(string(log)) {
			if strings.Contains(line, `"msg":"audit"`) && strings.HasSuffix(line, "\n") {
				record := decodeJSON[map[string]string](t, []byte(line))
				records[record["method"]+" "+record["path"]] = record
			}
		}
		if len(records) != 7 {
			return fmt.Errorf("the audit records are %v", records)
		}
		return nil
	})
	require.Contains(t, records, "EXPIRE "+path)
	require.Subset(t, records["POST /v1/tokens"], map[string]string{"token_id": "admin", "issued_token_id": manager.ID, "client_address": "127.0.0.1"})
	require.JSONEq(t, `{"ttl_seconds": 1}`, records["PATCH "+path]["body"])
	for _, request := range []string{"POST /v1/repos", "DELETE " + path, "POST " + path + "/restore", "PATCH " + path, "DELETE /v1/tokens/self?keep_derived=true"} {
		require.Subset(t, records[request], map[string]string{"token_id": manager.ID, "token_label": "harness", "client_address": "198.51.100.7", "outcome": "applied"})
	}
}
