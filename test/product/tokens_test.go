package product

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

// The kinds of token that may call an endpoint.
var (
	administrators = []string{"admin"}
	monitors       = []string{"admin", "monitor"}
	// A restricted token has write access, and the push_refs refs/heads/own/*.
	purgers  = []string{"admin", "namespace write"}
	managers = slices.Concat(purgers, []string{"restricted namespace"})
	listers  = slices.Concat(managers, []string{"namespace push", "namespace read", "derived namespace read", "namespace with read_namespaces"})
	deleters = slices.Concat(purgers, []string{"repository write", "repository without forks"})
	forkers  = slices.Concat(managers, []string{"repository write", "restricted repository"})
	// A token "with" a field is a write token for another repository or namespace.
	otherForkers    = []string{"admin", "namespace with grant", "namespace with push_repos", "namespace with read_namespaces"}
	everyRefPushers = slices.Concat(deleters, []string{"namespace push", "repository push", "namespace with push_repos", "repository with push_repos"})
	pushers         = slices.Concat(everyRefPushers, forkers, []string{"restricted repository with push_repos"})
	readers         = slices.Concat(pushers, listers, []string{"repository read", "namespace with grant", "repository with grant"})
)

type endpoint struct {
	method, path string
	body         any
	allowed      []string
	// allowedStatus is the answer to an allowed token.
	allowedStatus int
}

// listEndpoints returns a request to every endpoint, the destructive ones last.
func listEndpoints(namespace, spareTokenID string) []endpoint {
	name := namespace + "/app"
	path := "/v1/repos/" + name
	landing := newCommitRequest("topic", "", "b", "b")
	landing.Land = true
	return []endpoint{
		{"GET", "/" + name + ".git/info/refs?service=git-upload-pack", nil, readers, 200},
		{"GET", "/" + name + ".git/info/refs?service=git-receive-pack", nil, pushers, 200},
		{"POST", "/" + name + ".git/git-upload-pack", "0014command=ls-refs\n0000", readers, 200},
		{"POST", "/" + name + ".git/git-receive-pack", fmt.Sprintf("0062%040d %040d refs/heads/a0000", 1, 0), pushers, 200},
		{"POST", "/" + name + ".git/info/lfs/objects/batch", api.LFSBatchRequest{Operation: "download"}, readers, 200},
		{"POST", "/" + name + ".git/info/lfs/objects/batch", api.LFSBatchRequest{Operation: "upload"}, pushers, 200},
		{"PUT", fmt.Sprintf("/%s.git/info/lfs/objects/%064d?size=0", name, 0), nil, pushers, 400},
		{"POST", "/v1/repos", api.CreateRequest{Name: namespace + "/new"}, managers, 201},
		{"GET", "/v1/repos?namespace=" + namespace, nil, listers, 200},
		{"GET", "/v1/namespaces/" + namespace, nil, listers, 200},
		{"GET", "/v1/namespaces/" + namespace + "/events?cursor=0", nil, listers, 200},
		{"GET", "/v1/namespaces/" + namespace + "/audit", nil, managers, 200},
		{"POST", "/v1/namespaces/" + namespace + "/object-search", api.ObjectSearchRequest{IDs: []string{fmt.Sprintf("%040d", 1)}}, listers, 200},
		{"GET", path, nil, readers, 200},
		{"POST", path + "/prewarm", api.PrewarmRequest{Commits: []string{"main"}}, readers, 400},
		{"PATCH", path, api.UpdateRequest{TTLSeconds: new(int64(3600))}, purgers, 200},
		{"PATCH", path, api.UpdateRequest{DefaultBranch: new("main")}, purgers, 200},
		{"PATCH", path, api.UpdateRequest{Labels: api.Labels{"a": "b"}}, managers, 200},
		{"PUT", path + "/labels/grade", api.LabelRequest{Value: new("1")}, managers, 200},
		{"DELETE", path + "/labels/grade", nil, managers, 204},
		{"POST", path + "/forks", api.ForkRequest{Name: namespace + "/fork"}, forkers, 201},
		{"POST", path + "/forks", api.ForkRequest{Name: namespace + "-other/fork"}, otherForkers, 201},
		{"GET", path + "/placement", nil, readers, 200},
		{"GET", path + "/refs", nil, readers, 200},
		{"GET", path + "/commits", nil, readers, 200},
		{"POST", path + "/commits", newOrphanRequest("topic", "a", "a"), everyRefPushers, 201},
		{"POST", path + "/commits", newOrphanRequest("own/topic", "a", "a"), pushers, 201},
		{"POST", path + "/commits", landing, everyRefPushers, 201},
		{"GET", path + "/commits/main", nil, readers, 200},
		{"GET", path + "/tree", nil, readers, 200},
		{"GET", path + "/raw?path=README", nil, readers, 200},
		{"GET", path + "/compare?base=main", nil, readers, 200},
		{"GET", path + "/diff?base=main", nil, readers, 200},
		{"GET", path + "/search?q=hello", nil, readers, 200},
		{"GET", path + "/forks", nil, listers, 200},
		{"POST", path + "/merges", api.MergeRequest{SourceRef: "main", Strategy: api.StrategyMerge}, everyRefPushers, 201},
		{"POST", path + "/merges", api.MergeRequest{SourceRef: "main", Branch: "own/merged", Strategy: api.StrategyFastForward}, pushers, 201},
		{"PUT", path + "/refs/tags%2Fnew", api.RefRequest{Target: "main"}, everyRefPushers, 201},
		{"PUT", path + "/refs/heads%2Fown%2Fnew", api.RefRequest{Target: "main"}, pushers, 201},
		{"DELETE", path + fmt.Sprintf("/refs/heads%%2Fown%%2Fnew?expected_id=%040d", 1), nil, pushers, 409},
		{"DELETE", path + fmt.Sprintf("/refs/tags%%2Fnew?expected_id=%040d", 1), nil, everyRefPushers, 409},
		{"GET", path + "/archive", nil, readers, 200},
		{"GET", path + "/events", nil, readers, 200},
		{"POST", "/v1/tokens", api.TokenRequest{Repo: name, Access: api.AccessWrite}, managers, 201},
		{"POST", "/v1/tokens", api.TokenRequest{Namespace: namespace, Access: api.AccessRead}, managers, 201},
		{"POST", "/v1/tokens", api.TokenRequest{Namespace: namespace, Access: api.AccessWrite}, administrators, 201},
		{"POST", "/v1/tokens", api.TokenRequest{Access: api.AccessMonitor}, administrators, 201},
		{"POST", "/v1/tokens", api.TokenRequest{Namespace: namespace, Access: api.AccessRead, ReadNamespaces: []string{"secrets"}}, administrators, 201},
		{"POST", "/v1/tokens", api.TokenRequest{Namespace: namespace + "-other", Access: api.AccessRead, ReadNamespaces: []string{namespace}},
			[]string{"admin", "namespace with read_namespaces"}, 201},
		{"POST", "/v1/tokens", api.TokenRequest{Namespace: namespace + "-other", Access: api.AccessPush, PushRepos: []string{name}},
			[]string{"admin", "namespace with push_repos"}, 201},
		{"DELETE", "/v1/tokens/" + spareTokenID, nil, administrators, 204},
		{"POST", "/v1/backup/list-records", nil, administrators, 400},
		{"GET", "/v1/cluster", nil, monitors, 200},
		{"GET", "/v1/cluster/audit", nil, administrators, 200},
		{"GET", "/v1/cluster/traffic", nil, monitors, 200},
		{"POST", "/v1/cluster/nodes/absent/drain", nil, administrators, 404},
		{"POST", "/v1/cluster/nodes/absent/maintenance?duration_seconds=0", nil, administrators, 404},
		{"DELETE", "/v1/cluster/nodes/absent", nil, administrators, 404},
		{"POST", "/v1/cluster/force-recover", nil, administrators, 400},
		{"POST", "/v1/cluster/shards/9999/recreate", nil, administrators, 400},
		{"GET", "/debug/pprof/heap", nil, administrators, 200},
		{"POST", path + "/gc", nil, managers, 200},
		{"POST", path + "/restore", nil, managers, 409},
		{"DELETE", path, nil, deleters, 204},
		{"DELETE", path + "?purge=true", nil, purgers, 404},
		{"DELETE", "/v1/namespaces/" + namespace, nil, purgers, 200},
	}
}

// obtainToken returns a token of the given kind for the repository "app" in namespace.
func (f *fixture) obtainToken(kind, namespace string) string {
	switch kind {
	case "admin":
		return f.AdminToken
	case "missing":
		return ""
	case "malformed":
		return f.AdminToken[:len(f.AdminToken)-1]
	case "other repository":
		return f.Nodes[0].CreateRepository(namespace + "/app2").Token
	case "derived namespace read", "revoked family":
		issuer := f.mintToken(api.TokenRequest{Namespace: namespace, Access: api.AccessWrite})
		derived, err := f.admin.WithToken(issuer.Token).CreateToken(f.t.Context(), api.TokenRequest{Namespace: namespace, Access: api.AccessRead})
		require.NoError(f.t, err)
		if kind == "revoked family" {
			require.NoError(f.t, f.admin.RevokeToken(f.t.Context(), issuer.ID))
		}
		return derived.Token
	case "other namespace":
		return f.mintToken(api.TokenRequest{Namespace: namespace[:len(namespace)-1], Access: api.AccessWrite}).Token
	}
	input := api.TokenRequest{Namespace: namespace, Access: api.AccessWrite}
	if strings.Contains(kind, "repository") {
		input.Namespace, input.Repo = "", namespace+"/app"
	}
	if strings.HasSuffix(kind, "read") {
		input.Access = api.AccessRead
	}
	if strings.HasSuffix(kind, "push") {
		input.Access = api.AccessPush
	}
	if strings.HasPrefix(kind, "restricted") {
		input.PushRefs = []string{"refs/heads/own/*"}
	}
	if _, field, isOutside := strings.Cut(kind, " with "); isOutside {
		if input.Repo != "" {
			input.Repo = f.Nodes[0].CreateRepository(namespace + "/app2").Name
		} else {
			input.Namespace += "-other"
		}
		switch field {
		case "grant":
			input.ReadRepos = []string{namespace + "/app"}
		case "push_repos":
			input.PushRepos = []string{namespace + "/app"}
		default:
			input.ReadNamespaces = []string{namespace}
		}
	}
	if strings.HasSuffix(kind, "monitor") {
		input = api.TokenRequest{Access: api.AccessMonitor}
	}
	if kind == "repository without forks" {
		input.MaxForks = new(int64(0))
	}
	if kind == "expired" {
		input.TTLSeconds = 1
	}
	token := f.mintToken(input)
	switch kind {
	case "revoked namespace", "revoked namespace with read_namespaces":
		f.requireStatus(204, f.AdminToken, "DELETE", "/v1/tokens/"+token.ID, nil)
	case "revoked repository", "revoked monitor", "revoked repository with push_repos":
		f.requireStatus(204, token.Token, "DELETE", "/v1/tokens/self", nil)
	case "expired":
		testcluster.WaitUntil(f.t, func() error {
			if response := f.sendRequest(token.Token, "GET", "/v1/repos", nil); response.StatusCode == http.StatusOK {
				return response
			}
			return nil
		})
	}
	return token.Token
}

func (f *fixture) callEndpoint(token string, e endpoint) *testcluster.Response {
	if _, isGitBody := e.body.(string); isGitBody {
		return f.Nodes[1].WithToken(token).Send(e.method, e.path, e.body)
	}
	return f.sendRequest(token, e.method, e.path, e.body)
}

func TestEveryEndpointWithEveryKindOfToken(t *testing.T) {
	t.Parallel()
	deniedStatuses := map[string][]int{
		"missing": {401}, "malformed": {401}, "expired": {401},
		// A revoked token that also lacks the permission is refused before its owner is asked.
		"revoked namespace": {401, 403}, "revoked repository": {401, 403},
		"revoked family": {401, 403}, "revoked monitor": {401, 403},
		"revoked namespace with read_namespaces": {401, 403}, "revoked repository with push_repos": {401, 403},
		"monitor": {403}, "other repository": {403}, "other namespace": {403},
	}
	for _, kind := range readers {
		deniedStatuses[kind] = []int{403}
	}
	// A node paces its refusals, so one cluster would take a minute.
	const clusterCount = 3
	kinds := slices.Sorted(maps.Keys(deniedStatuses))
	for group := range slices.Chunk(kinds, len(kinds)/clusterCount+1) {
		t.Run(group[0], func(t *testing.T) { startFixture(t).checkTokenKinds(group, deniedStatuses) })
	}
}

func (f *fixture) checkTokenKinds(kinds []string, deniedStatuses map[string][]int) {
	t := f.t
	for _, kind := range kinds {
		denied := deniedStatuses[kind]
		namespace := strings.ReplaceAll(kind, " ", "-")
		f.createWithReadme(namespace + "/app")
		token := f.obtainToken(kind, namespace)
		readState := func() string { return string(f.Nodes[0].Send("GET", "/v1/repos", nil).Body) }
		for _, e := range listEndpoints(namespace, f.mintToken(api.TokenRequest{Namespace: namespace, Access: api.AccessRead}).ID) {
			before := readState()
			response := f.callEndpoint(token, e)
			description := fmt.Sprintf("%s %s with %s token: %.200q", e.method, e.path, kind, response.Body)
			if slices.Contains(e.allowed, kind) {
				require.Equal(t, e.allowedStatus, response.StatusCode, description)
			} else {
				require.Contains(t, denied, response.StatusCode, description)
				require.Equal(t, before, readState(), description)
			}
		}
	}
	f.requireEveryOperationListed()
}

// The paused owner still believes that it leads when it resumes, and has not seen the revocations.
func TestEveryEndpointRefusesTokensRevokedDuringFailover(t *testing.T) {
	f := startFixture(t)
	f.createWithReadme("shared/app")
	grants := []string{"shared/app"}
	for _, namespace := range []string{"by-namespace-token", "by-repository-token"} {
		manager := f.mintToken(api.TokenRequest{Namespace: namespace, Access: api.AccessWrite, ReadRepos: grants})
		parent := f.forkWithToken(manager.Token, "shared/app", api.ForkRequest{Name: namespace + "/parent", ReadRepos: grants})
		sandbox := f.forkWithToken(parent.Token, parent.Name, api.ForkRequest{Name: namespace + "/app", ReadRepos: grants})
		f.requireStatus(200, sandbox.Token, "GET", "/v1/repos/shared/app", nil)
		owner := f.GetOwner(sandbox.Name)
		owner.Pause()
		revokedID := map[string]string{"by-namespace-token": manager.ID, "by-repository-token": parent.ID}[namespace]
		testcluster.WaitUntil(t, func() error { return f.GetRunningNode().TryCall("DELETE", "/v1/tokens/"+revokedID, nil, nil) })
		owner.Resume()
		for _, e := range slices.Concat(listEndpoints(namespace, manager.ID), listEndpoints("shared", manager.ID)) {
			testcluster.WaitUntil(t, func() error {
				response := owner.WithToken(sandbox.Token).Send(e.method, e.path, e.body)
				if response.Header.Get("Retry-After") != "" {
					return response
				}
				require.Contains(t, []int{401, 403}, response.StatusCode, "%s %s: %.200q", e.method, e.path, response.Body)
				return nil
			})
		}
		f.WaitUntilHealthy()
	}
}

// requireEveryOperationListed fails if the OpenAPI file has an authenticated operation that
// listEndpoints lacks, or a public one that needs a token.
func (f *fixture) requireEveryOperationListed() {
	var document *openapi3.T
	listed := map[*openapi3.Operation]bool{}
	for _, e := range listEndpoints("team", "id") {
		request, err := http.NewRequest(e.method, e.path, nil)
		require.NoError(f.t, err)
		if route, _, err := f.router.FindRoute(request); err == nil {
			document, listed[route.Operation] = route.Spec, true
		}
	}
	for path, item := range document.Paths.Map() {
		for method, operation := range item.Operations() {
			if isPublic := operation.Security != nil; isPublic {
				f.requireStatus(200, "", method, path, nil)
			} else {
				require.True(f.t, listed[operation], "%s %s is not tested", method, path)
			}
		}
	}
}

func TestForkTokenOpensNeitherParentNorSiblingNorReusedName(t *testing.T) {
	f := startFixture(t)
	f.createWithReadme("team/parent")
	token := f.Nodes[0].ForkRepository("team/parent", "team/fork").Token
	f.Nodes[0].ForkRepository("team/parent", "team/sibling")
	testcluster.CloneWorkTree(t, f.Nodes[1].WithToken(token).GetRemote("team/fork"))
	f.Nodes[0].DeleteRepository("team/fork")
	f.createWithReadme("team/fork")

	workTree := testcluster.NewWorkTree(t)
	workTree.CommitFile("a", []byte("a"))
	for _, name := range []string{"team/parent", "team/sibling", "team/fork"} {
		path := "/v1/repos/" + name
		for _, suffix := range []string{"", "/placement", "/raw?path=README", "/events"} {
			f.requireStatus(403, token, "GET", path+suffix, nil)
		}
		f.requireStatus(403, token, "POST", path+"/forks", api.ForkRequest{Name: "team/copy"})
		f.requireStatus(403, token, "POST", path+"/commits", newOrphanRequest("topic", "a", "a"))
		f.requireStatus(403, token, "DELETE", path, nil)
		remote := f.Nodes[2].WithToken(token).GetRemote(name)
		for _, arguments := range [][]string{{"fetch", remote}, {"push", remote, "main:topic"}} {
			_, err := workTree.TryGit(arguments...)
			require.ErrorContains(t, err, "error: 403")
		}
	}
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/copy", nil)
}

func TestTokenCannotExtendItsOwnAccess(t *testing.T) {
	f := startFixture(t)
	manager := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite, TTLSeconds: 600})
	created, err := f.admin.WithToken(manager.Token).CreateRepository(t.Context(), api.CreateRequest{Name: "team/app", DenyForcePush: true})
	require.NoError(t, err)
	fork, err := f.admin.WithToken(created.Token).ForkRepository(t.Context(), "team/app", api.ForkRequest{Name: "team/fork", ReadOnly: true})
	require.NoError(t, err)
	minted, err := f.admin.WithToken(manager.Token).CreateToken(t.Context(), api.TokenRequest{Repo: "team/app", Access: api.AccessRead, TTLSeconds: 9999})
	require.NoError(t, err)
	require.Equal(t, manager.ExpiresAt, *fork.TokenExpiresAt)
	require.Equal(t, manager.ExpiresAt, minted.ExpiresAt)

	f.requireStatus(403, created.Token, "DELETE", "/v1/repos/team/app", nil)
	f.requireStatus(403, fork.Token, "DELETE", "/v1/repos/team/fork", nil)
	require.NoError(t, f.admin.RevokeToken(t.Context(), created.ID))
	f.requireStatus(401, created.Token, "GET", "/v1/repos/team/app", nil)
	f.requireStatus(200, minted.Token, "GET", "/v1/repos/team/app", nil)
}

func TestReadRepos_endWithTheRepositoryOfEachTokenThatPassedThemOn(t *testing.T) {
	f := startFixture(t)
	f.createWithReadme("other/library")
	f.createWithReadme("team/base")
	forkRepository := func(token, parent, name string, readRepos ...string) string {
		body := f.requireStatus(201, token, "POST", "/v1/repos/"+parent+"/forks", api.ForkRequest{Name: name, ReadRepos: readRepos})
		return decodeJSON[api.Repository](t, body).Token
	}
	agent := forkRepository(f.AdminToken, "team/base", "team/agent", "other/library")
	child := forkRepository(agent, "team/agent", "team/child", "other/library")
	grandchild := forkRepository(child, "team/child", "team/grandchild", "other/library", "team/child")
	minted := f.mintToken(api.TokenRequest{Repo: "team/child", Access: api.AccessRead, ReadRepos: []string{"other/library"}}).Token
	requireLibraryStatus := func(expectedStatus int, tokens ...string) {
		for _, token := range tokens {
			for _, path := range []string{"/v1/repos/other/library/raw?path=README", "/other/library.git/info/refs?service=git-upload-pack"} {
				f.requireStatus(expectedStatus, token, "GET", path, nil)
			}
		}
	}
	f.Nodes[0].DeleteRepository("team/base")
	requireLibraryStatus(200, agent, child, grandchild, minted)
	f.Nodes[0].DeleteRepository("team/agent")
	f.createWithReadme("team/agent")
	requireLibraryStatus(403, agent, child, grandchild)
	requireLibraryStatus(200, minted)
	f.requireStatus(200, grandchild, "GET", "/v1/repos/team/child/raw?path=README", nil)
}
