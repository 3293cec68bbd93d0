package product

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/testcluster"
)

func TestEmptyRestriction_isRefusedInsteadOfIgnored(t *testing.T) {
	f := startFixture(t)
	const path = "/v1/repos/team/app"
	_, root := f.createWithReadme("team/app")
	type fields = map[string]any
	for _, request := range []struct {
		path  string
		body  fields
		names []string
	}{
		{"/v1/repos", fields{"name": "team/new"}, []string{"access"}},
		{path + "/forks", fields{"name": "team/new"}, []string{"ref", "commit", "Commit", "access"}},
		{path + "/merges", fields{"source_ref": "main", "strategy": "merge"}, []string{"source_repo", "branch", "expected_tip"}},
		{path + "/commits", fields{"land": true, "message": "m", "author": testAuthor, "changes": newCommitRequest("", "", "a", "a").Changes}, []string{"branch", "expected_parent"}},
	} {
		for _, name := range request.names {
			for _, value := range []any{"", nil} {
				body := maps.Clone(request.body)
				body[name] = value
				require.Contains(t, string(f.requireStatus(400, f.AdminToken, "POST", request.path, body)), "is empty or null", name)
			}
		}
	}
	f.requireStatus(400, f.AdminToken, "POST", path+"/forks", api.ForkRequest{Name: "team/new", KeepTags: true})

	cli := f.newCommandLine()
	for _, flag := range []string{"--ref", "--commit", "--access", "--token"} {
		cli.requireFailure(flag+" is empty", "repo", "fork", "team/app", "team/new", flag, "")
	}
	for _, flag := range []string{"--from", "--branch", "--expected-tip"} {
		cli.requireFailure(flag+" is empty", "repo", "merge", "team/app", "main", flag, "")
	}
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/new", nil)
	require.Equal(t, root, decodeJSON[api.Commit](t, f.requireStatus(200, f.AdminToken, "GET", path+"/commits/main", nil)).ID)
}

func TestBlankOrRepeatedLimit_isRefusedInsteadOfIgnored(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1})
	const path = "/v1/repos/team/app"
	f.createWithReadme("team/app")
	for _, name := range []string{"ttl_seconds", "max_bytes", "read_only", "deny_force_push"} {
		f.requireStatus(400, f.AdminToken, "POST", path+"/forks", map[string]any{"name": "team/new", name: nil})
	}
	for _, uri := range []string{"/v1/repos?namespace=", path + "/archive?ref=", path + "/commits?ref=main&ref=other"} {
		f.requireStatus(400, f.AdminToken, "GET", uri, nil)
	}
	f.requireStatus(400, f.AdminToken, "DELETE", path, map[string]any{"if_unwritten": true})
	f.requireStatus(400, f.AdminToken, "DELETE", path, nil, api.RepositoryIDHeader, "")
	f.requireStatus(400, f.AdminToken, "GET", "/team/app.git/info/refs?service=git-receive-pack", nil, api.RepositoryIDHeader, "")

	cli := f.newCommandLine()
	cli.requireFailure("is repeated", "repo", "fork", "team/app", "team/new", "--ttl=1h", "--ttl=0")
	cli.requireFailure("is repeated", "repo", "fork", "team/app", "team/new", "--read-only", "--read-only=false")
	cli.requireFailure("--repo is empty", "token", "create", "--namespace=team", "--repo=")
	cli.requireFailure("--base is empty", "repo", "diff", "team/app", "--base=")
	cli.requireFailure("argument 1 is empty", "repo", "list", "")
	f.requireStatus(404, f.AdminToken, "GET", "/v1/repos/team/new", nil)
	require.Equal(t, 204, f.Nodes[0].Send("DELETE", path, map[string]any{}).StatusCode)
}
