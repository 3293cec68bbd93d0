package product

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestPreparedPush_completesJustAfterTheExpiryOfItsToken(t *testing.T) {
	holdPath := filepath.Join(t.TempDir(), string(failpoint.Prepared))
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}})
	f.Nodes[0].CreateRepository("team/app")
	require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
	var node *testcluster.Client
	var ttlSeconds int64
	// A request whose token expired before it began is sent again with a longer TTL.
	var finished chan error
	testcluster.WaitUntil(t, func() error {
		if finished == nil || len(finished) > 0 {
			ttlSeconds++
			node = f.Nodes[0].WithToken(f.mintToken(api.TokenRequest{Repo: "team/app", Access: api.AccessPush, TTLSeconds: ttlSeconds}).Token)
			finished = make(chan error, 1)
			go func() {
				_, err := node.TrySend(http.MethodPost, "/v1/repos/team/app/commits", newCommitRequest("main", "", "a", "a"), nil)
				finished <- err
			}()
		}
		_, err := os.Stat(holdPath + failpoint.ReachedSuffix)
		return err
	})
	testcluster.WaitUntil(t, func() error {
		if statusCode := node.Send(http.MethodGet, "/v1/repos/team/app", nil).StatusCode; statusCode != http.StatusUnauthorized {
			return fmt.Errorf("the token gets status %d: expected 401", statusCode)
		}
		return nil
	})
	require.NoError(t, os.Remove(holdPath))
	require.NoError(t, <-finished)
	refs := decodeJSON[api.RefList](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/refs", nil)).Refs
	require.Len(t, refs, 1)
}
