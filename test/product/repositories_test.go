package product

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
)

func TestIdempotencyKeyReplaysFirstResponse(t *testing.T) {
	f := startFixture(t)
	requests := []endpoint{
		{method: "POST", path: "/v1/repos", body: api.CreateRequest{Name: "team/app", TTLSeconds: 600}},
		{method: "POST", path: "/v1/repos/team/app/commits", body: newCommitRequest("main", "", "a", "a")},
		{method: "POST", path: "/v1/repos/team/app/forks", body: api.ForkRequest{Name: "team/fork"}},
		{method: "PATCH", path: "/v1/repos/team/app", body: api.UpdateRequest{TTLSeconds: new(int64(900))}},
		{method: "POST", path: "/v1/tokens", body: api.TokenRequest{Repo: "team/app", Access: api.AccessRead}},
		{method: "POST", path: "/v1/tokens", body: api.TokenRequest{Namespace: "team", Access: api.AccessRead}},
		{method: "DELETE", path: "/v1/repos/team/fork"},
		{method: "POST", path: "/v1/repos", body: api.CreateRequest{Name: "scratch/app"}},
		{method: "DELETE", path: "/v1/namespaces/scratch"},
	}
	sendAll := func(node *testcluster.Node) (responses []string) {
		for i, e := range requests {
			response, err := node.TrySend(e.method, e.path, e.body, http.Header{api.IdempotencyKeyHeader: {fmt.Sprint(i)}})
			require.NoError(t, err)
			require.Less(t, response.StatusCode, 300, "%s %s: %s", e.method, e.path, response.Body)
			responses = append(responses, strings.ReplaceAll(response.Error(), node.URL, "NODE"))
		}
		return responses
	}
	require.Equal(t, sendAll(f.Nodes[0]), sendAll(f.Nodes[1]))

	changed := f.requireStatus(409, f.AdminToken, "POST", "/v1/repos", api.CreateRequest{Name: "team/app"}, api.IdempotencyKeyHeader, "0")
	require.Contains(t, string(changed), `"conflict"`)
	otherToken := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite}).Token
	otherCaller := f.requireStatus(409, otherToken, "POST", "/v1/repos", requests[0].body, api.IdempotencyKeyHeader, "0")
	require.Contains(t, string(otherCaller), `"name_exists"`)
}

func TestInvalidRequestGetsClearErrorAndChangesNothing(t *testing.T) {
	f := startFixture(t)
	f.createWithReadme("team/app")
	before := f.Nodes[0].Send("GET", "/v1/repos", nil).Body
	for _, test := range []struct {
		request, body   string
		expectedStatus  int
		expectedMessage string
	}{
		{"POST /v1/repos", ``, 400, "expected namespace/name"},
		{"POST /v1/repos", `{"name": "app"}`, 400, "expected namespace/name"},
		{"POST /v1/repos", `{"name": "a/b/c"}`, 400, `"a/b/c" is invalid`},
		{"POST /v1/repos", `{"name": "a/.."}`, 400, `"a/.." is invalid`},
		{"POST /v1/repos", `{"name": "a/` + strings.Repeat("b", 101) + `"}`, 400, "1 to 100"},
		{"POST /v1/repos", `{"name": "a/b.git"}`, 400, "suffix .git"},
		{"POST /v1/repos", `{"name": "team/app"}`, 409, "team/app"},
		{"POST /v1/repos", `{"name": "a/b", "ttl_secods": 5}`, 400, `unknown field "ttl_secods": expected one of name, default_branch, ttl_seconds`},
		{"POST /v1/repos", `{"name": "a/b", "ttl_seconds": "5"}`, 400, `field "ttl_seconds" is a JSON string: expected an integer`},
		{"POST /v1/repos", `{"name": "a/b", "ttl_seconds": -1}`, 400, "ttl_seconds is -1"},
		{"POST /v1/repos", `{"name": "a/b", "default_branch": "a..b"}`, 400, "default_branch"},
		{"POST /v1/repos", `{"name": "a/b", "object_format": "md5"}`, 400, "sha1 or sha256"},
		{"POST /v1/repos", `name=a/b`, 400, "not JSON"},
		{"POST /v1/repos", `{"name": "a/b"} {"name": "a/c"}`, 400, "data after"},
		{"POST /v1/repos", `[]`, 400, "expected an object"},
		{"POST /v1/repos", strings.Repeat(" ", 100_000), 413, "exceeds the limit"},
		{"POST /v1/repos/team/absent/forks", `{"name": "a/b"}`, 404, "team/absent"},
		{"PATCH /v1/repos/team/app", `{"ttl_seconds": null}`, 400, "0 removes the expiry"},
		{"POST /v1/tokens", `{"repo": "team/app"}`, 400, `expected "read", "push" or "write"`},
		{"DELETE /v1/tokens/self", ``, 400, "cannot be revoked"},
		{"PUT /v1/repos/team/app", ``, 405, "GET, PATCH, DELETE"},
		{"DELETE /v1/repos/team/app%2F", ``, 400, "team/app/"},
		{"GET /v1/repo", ``, 404, "openapi.yaml"},
		{"GET /v1/repos?limit=0", ``, 400, "1 to 1000"},
		{"GET /v1/repos/team/app/tree?branch=main", ``, 400, `unknown query parameter "branch"`},
		{"GET /v1/repos/team/app/tree?ref=absent", ``, 404, `revision "absent"`},
		{"GET /v1/repos/team/app/tree?path=README", ``, 400, "is a file"},
		{"GET /v1/repos/team/app/raw?path=README/a", ``, 404, "does not exist"},
		{"GET /v1/repos/team/app/commits?cursor=x", ``, 400, "cursor"},
		{"GET /v1/repos/team/app/events?cursor=x", ``, 400, "cursor"},
		{"GET /v1/repos/team/app/commits?cursor=2~e30", ``, 400, "cursor"},
		{"GET /v1/repos/team/app/events?cursor=2~00-0", ``, 400, "cursor"},
		{"GET /v1/repos?cursor=2~team/app", ``, 400, "cursor"},
	} {
		method, path, _ := strings.Cut(test.request, " ")
		response := f.Nodes[0].Send(method, path, test.body)
		require.Equal(t, test.expectedStatus, response.StatusCode, "%s %.100s: %s", test.request, test.body, response.Body)
		require.Contains(t, decodeJSON[api.ErrorResponse](t, response.Body).Error.Message, test.expectedMessage)
	}
	require.Equal(t, before, f.Nodes[0].Send("GET", "/v1/repos", nil).Body)
}

func TestPastedInputWorks(t *testing.T) {
	node := startFixture(t).Nodes[0]
	curlDefaults := http.Header{"Content-Type": {"application/x-www-form-urlencoded"}}
	response, err := node.TrySend("POST", "/v1/repos/", "\ufeff{\"name\": \"team/app\", \"default_branch\": \"refs/heads/trunk\"}\r\n", curlDefaults)
	require.NoError(t, err)
	require.Equal(t, "trunk", decodeJSON[api.Repository](t, response.Body).DefaultBranch)
	workTree := testcluster.NewWorkTree(t)
	for _, suffix := range []string{"", "/", ".git", ".git/"} {
		node.Call("GET", "/v1/repos/team/app"+suffix, nil, nil)
		remote := strings.TrimSuffix(node.GetRemote("team/app"), ".git") + suffix
		commit := workTree.CommitFile("a", []byte(suffix))
		workTree.RunGit("push", remote, "main:trunk")
		require.Equal(t, commit, testcluster.CloneWorkTree(t, remote).RunGit("rev-parse", "HEAD"))
	}
}

func TestSettingsAndMetadata(t *testing.T) {
	f := startFixture(t)
	require.Nil(t, f.Nodes[0].CreateRepository("team/app").LastPushAt)
	remote, workTree := f.Nodes[1].GetRemote("team/app"), testcluster.NewWorkTree(t)
	workTree.CommitFile("a", []byte("a"))
	workTree.CommitFile("b", testcluster.GenerateBytes(1, 100_000))
	workTree.RunGit("push", remote, "main", "main:next")
	update := func(input api.UpdateRequest) api.Repository {
		return decodeJSON[api.Repository](t, f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/team/app", input))
	}

	repository := update(api.UpdateRequest{DefaultBranch: new("next"), DenyForcePush: new(true), TTLSeconds: new(int64(600))})
	require.InDelta(t, 100_000, repository.SizeBytes, 2000)
	require.False(t, repository.LastPushAt.Before(repository.CreatedAt))
	require.NotNil(t, repository.ExpiresAt)
	require.Equal(t, "next", testcluster.CloneWorkTree(t, remote).RunGit("branch", "--show-current"))
	_, err := workTree.TryGit("push", "--force", remote, "main~1:main")
	require.ErrorContains(t, err, "rejected]")

	require.Nil(t, update(api.UpdateRequest{ReadOnly: new(true), TTLSeconds: new(int64(0))}).ExpiresAt)
	_, err = workTree.TryGit("push", remote, "main:other")
	require.ErrorContains(t, err, "read-only")
	f.requireStatus(403, f.AdminToken, "POST", "/v1/repos/team/app/commits", newOrphanRequest("other", "a", "a"))

	fork := f.Nodes[2].ForkRepository("team/app", "team/fork")
	require.Equal(t, []int64{0, repository.SizeBytes}, []int64{fork.SizeBytes, fork.InheritedBytes})
	require.EqualValues(t, repository.ID, fork.ParentID)
	update(api.UpdateRequest{ReadOnly: new(false), DenyForcePush: new(false)})
	workTree.RunGit("push", "--force", remote, "main~1:main")
}

func TestListAndDeleteNamespaceAcrossPages(t *testing.T) {
	f := startFixture(t)
	var expectedNames []string
	var group errgroup.Group
	group.SetLimit(64)
	for i := range api.MaxPageSize + 50 {
		name := fmt.Sprintf("team/app%04d", i)
		expectedNames = append(expectedNames, name)
		group.Go(func() error {
			_, err := f.admin.CreateRepository(t.Context(), api.CreateRequest{Name: name})
			return err
		})
	}
	require.NoError(t, group.Wait())
	f.Nodes[0].CreateRepository("team2/app")
	listNames := func(namespace string) (names []string) {
		repositories, err := client.Collect(f.admin.ListRepositories(t.Context(), namespace))
		require.NoError(t, err)
		for _, repository := range repositories {
			names = append(names, repository.Name)
		}
		return names
	}
	require.Equal(t, expectedNames, listNames("team"))
	getLiveCount := func() int64 {
		return decodeJSON[api.NamespaceUsage](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/namespaces/team", nil)).Live.RepoCount
	}
	require.EqualValues(t, len(expectedNames), getLiveCount())
	deletedCount, err := f.admin.DeleteNamespace(t.Context(), "team", nil)
	require.NoError(t, err)
	require.Equal(t, len(expectedNames), deletedCount)
	require.Zero(t, getLiveCount())
	require.Equal(t, []string{"team2/app"}, listNames(""))
}
