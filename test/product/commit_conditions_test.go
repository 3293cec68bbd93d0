package product

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/support/failpoint"
	"gitfleet/test/testcluster"
)

func TestPreparedPush_isStoppedByARevocationOrALowerQuota(t *testing.T) {
	holdPath := filepath.Join(t.TempDir(), string(failpoint.Prepared))
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(node *testcluster.Node) {
		node.Command = slices.Insert(node.Command, 0, "env", failpoint.DirectoryVariable+"="+filepath.Dir(holdPath))
	}})
	for expectedStatus, changeCondition := range map[int]func(api.Repository){
		http.StatusUnauthorized: func(repository api.Repository) {
			f.requireStatus(204, repository.Token, "DELETE", "/v1/tokens/self", nil)
		},
		http.StatusRequestEntityTooLarge: func(repository api.Repository) {
			f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/"+repository.Name, api.UpdateRequest{MaxBytes: new(int64(1))})
		},
	} {
		repository := f.Nodes[0].CreateRepository(fmt.Sprint("team/app", expectedStatus))
		path := "/v1/repos/" + repository.Name
		require.NoError(t, os.RemoveAll(holdPath+failpoint.ReachedSuffix))
		require.NoError(t, os.WriteFile(holdPath, nil, 0o600))
		var commit sync.WaitGroup
		commit.Go(func() {
			response, err := f.Nodes[0].WithToken(repository.Token).TrySend(http.MethodPost, path+"/commits", newCommitRequest("main", "", "a", "a"), http.Header{api.IdempotencyKeyHeader: {"key"}})
			if assert.NoError(t, err) {
				assert.Equal(t, expectedStatus, response.StatusCode, "%s", response.Body)
			}
		})
		testcluster.WaitUntil(t, func() error {
			_, err := os.Stat(holdPath + failpoint.ReachedSuffix)
			return err
		})
		changeCondition(repository)
		require.NoError(t, os.Remove(holdPath))
		commit.Wait()
		require.Empty(t, decodeJSON[api.RefList](t, f.requireStatus(200, f.AdminToken, "GET", path+"/refs", nil)).Refs)
	}
}

func TestPurge_endsTheRestoreWindowOfAConcurrentDeletion(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeFlags: []string{"--restore-window=1h"}})
	for index := range 40 {
		path := "/v1/repos/" + f.Nodes[0].CreateRepository(fmt.Sprint("team/app", index)).Name
		var deletion sync.WaitGroup
		deletion.Go(func() {
			_, err := f.Nodes[0].TrySend(http.MethodDelete, path, nil, nil)
			assert.NoError(t, err)
		})
		purge := f.Nodes[0].Send(http.MethodDelete, path+"?purge=true", nil)
		deletion.Wait()
		require.Equal(t, http.StatusNoContent, purge.StatusCode)
		f.requireStatus(404, f.AdminToken, "POST", path+"/restore", nil)
	}
}

func TestNamespaceDeletion_ignoresOnlyTheProtectionsOfRepositoryTokens(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	token := f.Nodes[0].CreateRepository("team/app").Token
	for name, updates := range map[string][]api.UpdateRequest{
		"team/cleared":   {{ReadOnly: new(true)}, {ReadOnly: new(false)}},
		"team/confirmed": {{DenyForcePush: new(true)}},
		"team/frozen":    {{ReadOnly: new(true)}},
	} {
		f.requireStatus(201, token, "POST", "/v1/repos/team/app/forks", api.ForkRequest{Name: name, DenyForcePush: true})
		for _, update := range updates {
			f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/"+name, update)
		}
	}
	for range 2 {
		deletion := f.requireStatus(200, f.AdminToken, "DELETE", "/v1/namespaces/team", nil, api.IdempotencyKeyHeader, "key")
		require.JSONEq(t, `{"deleted_count": 2, "skipped_count": 2, "has_more": false}`, string(deletion))
	}
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/cleared", nil)
	testcluster.WaitUntil(t, func() error {
		log, err := os.ReadFile(f.Nodes[0].LogPath)
		if err == nil && !strings.Contains(string(log), "path=/v1/namespaces/team outcome=replayed") {
			err = fmt.Errorf("%s has no audit record of the repeated deletion", f.Nodes[0].LogPath)
		}
		return err
	})
}
