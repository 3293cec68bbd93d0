package product

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestImportDoesNotChangeRepositoryThatTakesTheName(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	source := testcluster.NewWorkTree(t, "--initial-branch=release")
	source.CommitFile("a", nil)
	original := runJSON[api.Repository](f.newCommandLine(), "repo", "import", source.Directory, "team/original")
	expectedRefs := source.RunGit("ls-remote", "--symref", ".")
	source.RunGit("branch", "--move", "release/2")
	nodeURL, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(nodeURL)

	for mode, test := range map[string]struct {
		// firstIndex is the index of the first request after the one that finds or creates the repository.
		firstIndex int32
		flags      []string
	}{
		"refresh": {1, []string{"--force", "--prune", "--default-branch=release/2", "--label=k=v"}},
		"first":   {2, nil},
		"admit":   {2, []string{"--admit-objects=" + strings.Repeat("1", 40)}},
	} {
		// Each iteration replaces the repository before a later request, until the import needs no further one.
		for index := test.firstIndex; ; index++ {
			name := fmt.Sprintf("team/%s-%d", mode, index)
			if mode == "refresh" {
				f.Nodes[0].ForkRepository(original.Name, name)
			}
			var requestCount atomic.Int32
			var replacement api.Repository
			server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
				if requestCount.Add(1) == index+1 {
					assert.NoError(t, f.Nodes[0].TryCall(http.MethodDelete, "/v1/repos/"+name, nil, nil))
					assert.NoError(t, f.Nodes[0].TryCall(http.MethodPost, "/v1/repos/team/original/forks", map[string]string{"name": name}, &replacement))
				}
				proxy.ServeHTTP(writer, request)
			}))
			cli := commandLine{t, []string{"GITFLEET_URL=" + server.URL, "GITFLEET_TOKEN=" + f.AdminToken}}
			_, importErr := cli.tryProgram("", testcluster.GetExecutable(t), append([]string{"repo", "import", source.Directory, name}, test.flags...)...)
			server.Close()
			if requestCount.Load() <= index {
				require.NoError(t, importErr, name)
				require.Greater(t, index, test.firstIndex, name)
				break
			}
			assert.Equal(t, expectedRefs, source.RunGit("ls-remote", "--symref", replacement.GetAuthenticatedRemote()), name)
			current, err := f.admin.GetRepository(t.Context(), name)
			require.NoError(t, err)
			assert.Empty(t, current.Labels, name)
			if assert.ErrorContains(t, importErr, "was deleted or expired during the import", name) {
				assert.NotContains(t, importErr.Error(), "repo delete", name)
			}
		}
	}
}

func TestRepositoryIDHeaderRejectsInvalidUse(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	repository := f.Nodes[0].CreateRepository("team/app")
	for _, id := range []string{"xyz", "01", strings.Repeat("0", len(repository.ID))} {
		f.requireStatus(400, f.AdminToken, "DELETE", "/v1/repos/team/app", nil, api.RepositoryIDHeader, id)
	}
	f.requireStatus(400, f.AdminToken, "POST", "/v1/repos/team/app/restore", api.RestoreRequest{}, api.RepositoryIDHeader, repository.ID)
	f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app", nil, api.RepositoryIDHeader, repository.ID)
}

func TestPurgeWithRepositoryIDEndsOnlyThatRestoreWindow(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--restore-window=1h"}})
	const path = "/v1/repos/team/app"
	var ids []string
	for range 3 {
		ids = append(ids, f.Nodes[0].CreateRepository("team/app").ID)
		f.requireStatus(204, f.AdminToken, "DELETE", path, nil)
	}
	f.requireStatus(404, f.AdminToken, "DELETE", "/v1/repos/team/other?purge=true", nil, api.RepositoryIDHeader, ids[1])
	for _, id := range []string{ids[0], ids[2]} {
		f.requireStatus(204, f.AdminToken, "DELETE", path+"?purge=true", nil, api.RepositoryIDHeader, id)
		f.requireStatus(404, f.AdminToken, "DELETE", path+"?purge=true", nil, api.RepositoryIDHeader, id)
	}
	restored := decodeJSON[api.Repository](t, f.requireStatus(200, f.AdminToken, "POST", path+"/restore", api.RestoreRequest{}))
	require.Equal(t, ids[1], restored.ID)
	f.requireStatus(404, f.AdminToken, "DELETE", path+"?purge=true", nil, api.RepositoryIDHeader, ids[2])
	f.requireStatus(204, f.AdminToken, "DELETE", path+"?purge=true", nil, api.RepositoryIDHeader, ids[1])
	f.requireStatus(404, f.AdminToken, "POST", path+"/restore", api.RestoreRequest{})
}

func TestIdempotencyKeyWithAnotherRepositoryIDIsAConflict(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	for index, test := range []struct {
		method, suffix string
		body           any
		expectedStatus int
	}{
		{"DELETE", "", nil, 204},
		{"PATCH", "", api.UpdateRequest{ReadOnly: new(true)}, 200},
		{"POST", "/commits", newCommitRequest("main", "", "a", "a"), 201},
		{"POST", "/forks", api.ForkRequest{Name: "team/fork"}, 201},
		{"POST", "/gc", api.GarbageCollectionRequest{Prune: api.PruneNow}, 200},
	} {
		name := fmt.Sprint("team/app-", index)
		sendWithID := func(expectedStatus int, id string) string {
			header := []string{api.IdempotencyKeyHeader, name}
			if id != "" {
				header = append(header, api.RepositoryIDHeader, id)
			}
			return string(f.requireStatus(expectedStatus, f.AdminToken, test.method, "/v1/repos/"+name+test.suffix, test.body, header...))
		}
		firstID := f.Nodes[0].CreateRepository(name).ID
		firstResponse := sendWithID(test.expectedStatus, firstID)
		if test.method != "DELETE" {
			f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/"+name, api.UpdateRequest{ReadOnly: new(false)})
			f.Nodes[0].DeleteRepository(name)
		}
		require.Contains(t, sendWithID(409, f.Nodes[0].CreateRepository(name).ID), "Idempotency-Key")
		for _, id := range []string{firstID, ""} {
			require.Equal(t, firstResponse, sendWithID(test.expectedStatus, id))
		}
	}
}
