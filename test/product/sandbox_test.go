package product

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/client"
	"gitfleet/test/testcluster"
)

func (f *fixture) forkWithToken(token, parent string, input api.ForkRequest) api.Repository {
	f.t.Helper()
	return decodeJSON[api.Repository](f.t, f.requireStatus(201, token, "POST", "/v1/repos/"+parent+"/forks", input))
}

// requireOwnTokenStatus reads each repository with the token that its creation returned.
func (f *fixture) requireOwnTokenStatus(expectedStatus int, repositories ...api.Repository) {
	f.t.Helper()
	for _, repository := range repositories {
		f.requireStatus(expectedStatus, repository.Token, "GET", "/v1/repos/"+repository.Name, nil)
	}
}

func TestRepositoryTokenCannotMakeForkThatOutlivesItsLimits(t *testing.T) {
	f := startFixture(t)
	f.createWithReadme("team/base")
	source := f.forkWithToken(f.AdminToken, "team/base", api.ForkRequest{Name: "team/task", TTLSeconds: 600, ReadOnly: true})
	endless := f.forkWithToken(source.Token, source.Name, api.ForkRequest{Name: "team/endless"})
	longer := f.forkWithToken(endless.Token, endless.Name, api.ForkRequest{Name: "team/longer", TTLSeconds: 9999, ReadOnly: true})
	shorter := f.forkWithToken(source.Token, source.Name, api.ForkRequest{Name: "team/shorter", TTLSeconds: 300, DenyForcePush: true})
	require.Equal(t, source.ExpiresAt, endless.ExpiresAt)
	require.Equal(t, source.ExpiresAt, longer.ExpiresAt)
	require.True(t, shorter.ExpiresAt.Before(*source.ExpiresAt))
	require.Nil(t, f.forkWithToken(f.AdminToken, source.Name, api.ForkRequest{Name: "team/result"}).ExpiresAt)

	// Only protection that a namespace or admin token has set survives the deletion of the namespace.
	f.requireStatus(200, f.AdminToken, "PATCH", "/v1/repos/team/shorter", api.UpdateRequest{DenyForcePush: new(true)})
	deletion := decodeJSON[api.NamespaceDeletion](t, f.requireStatus(200, f.AdminToken, "DELETE", "/v1/namespaces/team", nil))
	require.Equal(t, api.NamespaceDeletion{DeletedCount: 4, SkippedCount: 2}, deletion)
	f.requireOwnTokenStatus(200, source, shorter)
	require.Equal(t, api.NamespaceDeletion{DeletedCount: 2}, runJSON[api.NamespaceDeletion](f.newCommandLine(), "repo", "delete", "--namespace=team", "--force"))
}

func TestRevocationEndsDerivedTokensUnlessKept(t *testing.T) {
	f := startFixture(t)
	f.createWithReadme("team/base")
	manager := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite})
	maxForks := new(int64(20))
	chain := []api.Repository{f.forkWithToken(manager.Token, "team/base", api.ForkRequest{Name: "team/chain-0", MaxForks: maxForks})}
	for depth := range 20 {
		chain = append(chain, f.forkWithToken(chain[depth].Token, chain[depth].Name, api.ForkRequest{Name: fmt.Sprint("team/chain-", depth+1), MaxForks: maxForks}))
	}
	minted, err := f.admin.WithToken(manager.Token).CreateToken(t.Context(), api.TokenRequest{Repo: chain[20].Name, Access: api.AccessRead})
	require.NoError(t, err)
	unrelated := f.forkWithToken(f.AdminToken, chain[20].Name, api.ForkRequest{Name: "team/unrelated"})

	f.newCommandLine().runCommand("token", "revoke", "--keep-derived", chain[2].Token)
	f.requireOwnTokenStatus(401, chain[2])
	f.requireStatus(204, chain[2].Token, "DELETE", "/v1/tokens/self?keep_derived=true", nil)
	f.requireStatus(401, chain[2].Token, "DELETE", "/v1/tokens/self", nil)
	f.requireOwnTokenStatus(200, chain[3:]...)
	// Neither that revocation nor a deleted link hides the rest of the chain from a later one.
	require.NoError(t, f.admin.PurgeRepository(t.Context(), chain[3].Name))
	require.NoError(t, f.admin.RevokeToken(t.Context(), chain[2].ID))
	f.requireOwnTokenStatus(401, chain[2:]...)

	require.NoError(t, f.admin.RevokeTokenKeepingDerived(t.Context(), manager.ID))
	f.requireStatus(401, manager.Token, "GET", "/v1/repos", nil)
	f.requireStatus(401, manager.Token, "DELETE", "/v1/tokens/"+manager.ID, nil)
	f.requireOwnTokenStatus(200, chain[:2]...)
	f.requireStatus(200, minted.Token, "GET", "/v1/repos/"+minted.Repo, nil)
	require.NoError(t, f.admin.RevokeToken(t.Context(), manager.ID))
	f.requireOwnTokenStatus(401, chain[:2]...)
	f.requireStatus(401, minted.Token, "GET", "/v1/repos/"+minted.Repo, nil)
	f.requireOwnTokenStatus(200, unrelated)
}

func TestAmbiguousBooleanParameterChangesNothing(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	f.createWithReadme("team/base")
	manager := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite})
	task := f.forkWithToken(manager.Token, "team/base", api.ForkRequest{Name: "team/task"})
	for method, paths := range map[string][]string{
		"DELETE": {"tokens/self?keep_derived", "tokens/self?keep_derived=", "repos/team/task?purge", "repos/team/task?purge=true&purge=false", "namespaces/team?force"},
		"GET":    {"repos/team/task/tree?recursive", "repos/team/task/search?q=a&ignore_case"},
	} {
		for _, path := range paths {
			response := f.Nodes[0].WithToken(manager.Token).Send(method, "/v1/"+path, nil)
			require.Equal(t, 400, response.StatusCode, path)
			require.Regexp(t, "is empty|is repeated", response.Error())
		}
	}
	f.requireOwnTokenStatus(200, task)
}

func TestTenantForksSharedBaselineAndGrantsOnlyWhatItReads(t *testing.T) {
	f := startFixture(t)
	for _, name := range []string{"shared/app", "shared/lib", "shared/secret"} {
		f.createWithReadme(name)
	}
	tenant := f.mintToken(api.TokenRequest{Namespace: "tenant", Access: api.AccessWrite, ReadRepos: []string{"shared/app", "shared/lib"}}).Token
	const forksPath = "/v1/repos/shared/app/forks"
	f.requireStatus(403, tenant, "POST", forksPath, api.ForkRequest{Name: "shared/task"})
	f.requireStatus(403, tenant, "POST", "/v1/repos/shared/secret/forks", api.ForkRequest{Name: "tenant/task"})
	for name, expectedStatus := range map[string]int{"shared/secret": 403, "shared/absent": 403, "tenant/absent": 404, "lib": 400} {
		response := f.requireStatus(expectedStatus, tenant, "POST", forksPath, api.ForkRequest{Name: "tenant/task", ReadRepos: []string{name}})
		require.Contains(t, string(response), "read_repos: ")
	}
	input := api.ForkRequest{Name: "tenant/task", ReadRepos: []string{"shared/lib"}}
	forkOnce := func() api.Repository {
		return decodeJSON[api.Repository](t, f.requireStatus(201, tenant, "POST", forksPath, input, api.IdempotencyKeyHeader, "task"))
	}
	task := forkOnce()
	testcluster.CloneWorkTree(t, f.Nodes[1].WithToken(task.Token).GetRemote("shared/lib"))
	f.requireStatus(403, task.Token, "GET", "/v1/repos/shared/app", nil)
	f.requireStatus(403, task.Token, "POST", "/v1/repos/shared/lib/forks", api.ForkRequest{Name: "tenant/lib"})
	f.requireStatus(403, task.Token, "POST", "/v1/repos/tenant/task/forks", api.ForkRequest{Name: "tenant/child", ReadRepos: []string{"shared/app"}})

	// A grant ends with the token's own repository, and does not pass to a later holder of the granted name.
	require.NoError(t, f.admin.DeleteRepository(t.Context(), task.Name))
	f.requireStatus(403, task.Token, "GET", "/v1/repos/shared/lib", nil)
	require.NoError(t, f.admin.DeleteRepository(t.Context(), "shared/lib"))
	f.createWithReadme("shared/lib")
	f.requireStatus(403, tenant, "GET", "/v1/repos/shared/lib", nil)
	require.Equal(t, task.Token, forkOnce().Token)
}

func TestListingFiltersByLabels(t *testing.T) {
	f := startFixture(t)
	cli := f.newCommandLine()
	cli.runCommand("repo", "create", "other/base", "--label=run=7")
	for index := range 12 {
		labels := map[string]string{"run": "7", "model": fmt.Sprint("a=b, é", index%2), "seed": fmt.Sprint(index % 3)}
		require.Equal(t, labels, f.forkWithToken(f.AdminToken, "other/base", api.ForkRequest{Name: fmt.Sprintf("team/%02d", index), Labels: labels}).Labels)
	}
	listNames := func(labels ...string) (names []string) {
		repositories, err := client.Collect(f.admin.ListRepositories(t.Context(), "team", labels...))
		require.NoError(t, err)
		for _, repository := range repositories {
			names = append(names, repository.Name)
		}
		return names
	}
	require.Len(t, listNames("run=7"), 12)
	require.Empty(t, listNames("run="))
	require.Equal(t, []string{"team/03", "team/09"}, listNames("model=a=b, é1", "seed=0"))
	page := decodeJSON[api.RepositoryList](t, f.requireStatus(200, f.AdminToken, "GET", "/v1/repos?label=seed=0&limit=1&cursor=1~team/03", nil))
	require.Equal(t, "team/06", page.Repos[0].Name)

	cli.runCommand("repo", "update", "team/03", "--label=state=done")
	cli.runCommand("repo", "update", "team/06", "--label=")
	cli.runCommand("repo", "update", "team/00", "--ttl=1h")
	cli.runCommand("repo", "delete", "team/09")
	require.Equal(t, []string{"team/00"}, listNames("seed=0"))
	require.Len(t, runJSON[[]api.Repository](cli, "repo", "list", "--label=state=done"), 1)
	f.requireStatus(400, f.AdminToken, "GET", "/v1/repos?label=state", nil)
	for _, labels := range []any{map[string]string{"a=b": "c"}, map[string]string{"a": "b\x00"}, map[string]int{"seed": 1}, map[string]any{"seed": nil}, []string{"a=b"}} {
		f.requireStatus(400, f.AdminToken, "PATCH", "/v1/repos/team/00", map[string]any{"labels": labels})
	}
}
