package product

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/internal/support/knownbug"
	"gitfleet/test/testcluster"
)

func TestRepositoryToken_storesNoMoreThanItsQuota(t *testing.T) {
	const maxBytes, fileBytes = 4096, 512
	const forkCount = maxBytes/fileBytes + 1
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	repository, root := f.createWithReadme("team/app")
	f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/team/app", api.UpdateRequest{MaxBytes: new(int64(maxBytes))})
	acceptedCount := 0
	for index := range forkCount {
		name := fmt.Sprint("request-", index)
		response := f.sendRequest(repository.Token, "POST", "/v1/repos/team/app/forks", api.ForkRequest{Name: "team/" + name})
		if response.StatusCode == http.StatusCreated {
			commit := newCommitRequest("main", root, name, hex.EncodeToString(testcluster.GenerateBytes(1, fileBytes)))
			response = f.sendRequest(decodeJSON[api.Repository](t, response.Body).Token, "POST", "/v1/repos/team/"+name+"/commits", commit)
		}
		if response.StatusCode >= http.StatusBadRequest {
			require.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode, "%s", response.Body)
			break
		}
		acceptedCount++
	}
	knownbug.ExpectFailure(t, "a write token multiplies its quota by forking", func(t require.TestingT) { require.Less(t, acceptedCount, forkCount) })
}

func TestPreparedPush_isStoppedByTheExpiryOfItsToken(t *testing.T) {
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
	knownbug.ExpectFailure(t, "a push completes after its token has expired", func(t require.TestingT) { require.Empty(t, refs) })
}
