package product

import (
	"crypto/rand"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/model"
	"gitfleet/test/testcluster"
)

func (f *fixture) mintRestrictedToken(name string, patterns ...string) string {
	return f.mintToken(api.TokenRequest{Repo: name, Access: api.AccessWrite, PushRefs: append([]string{}, patterns...)}).Token
}

func TestPushRefs_limitWhatGitChanges(t *testing.T) {
	f := startFixture(t)
	_, base := f.createWithReadme("team/app")
	remote := f.Nodes[1].WithToken(f.mintRestrictedToken("team/app", "refs/heads/agent/*")).GetRemote("team/app")
	workTree := testcluster.CloneWorkTree(t, remote)
	requireRefs := func(expected ...string) {
		require.Equal(t, expected, strings.Fields(workTree.RunGit("ls-remote", "--refs", remote)))
	}
	// The sizes select the paths of a small, a logged and a spooled pack.
	for _, size := range []int{10, 2 * model.MaxSmallPushBytes, 3 * model.MaxRowPackBytes} {
		content := make([]byte, size)
		_, _ = rand.Read(content)
		tip := workTree.CommitFile("file", content)
		for _, arguments := range []string{"+HEAD:refs/heads/main", "HEAD:refs/land/main", "HEAD:refs/tags/v1", "--atomic HEAD:refs/heads/agent/a HEAD:refs/heads/other"} {
			_, err := workTree.TryGit(append([]string{"push", remote}, strings.Fields(arguments)...)...)
			require.ErrorContains(t, err, `its push_refs are ["refs/heads/agent/*"]`, arguments)
			requireRefs(base, "refs/heads/main")
		}
		_, err := workTree.TryGit("push", remote, "HEAD:refs/heads/a", "HEAD:refs/land/agent/a", "HEAD:refs/heads/agent/b")
		require.ErrorContains(t, err, "Landed on agent/a")
		requireRefs(tip, "refs/heads/agent/a", tip, "refs/heads/agent/b", base, "refs/heads/main")
		workTree.RunGit("push", remote, ":agent/a", ":agent/b")
	}
	_, err := workTree.TryGit("push", f.Nodes[1].WithToken(f.mintRestrictedToken("team/app")).GetRemote("team/app"), "HEAD:refs/heads/agent/a")
	require.ErrorContains(t, err, "its push_refs are []")

	lander := f.Nodes[2].WithToken(f.mintRestrictedToken("team/app", "refs/land/main")).GetRemote("team/app")
	tip := workTree.CommitFile("file", []byte("landed"))
	_, err = workTree.TryGit("push", lander, "HEAD:refs/heads/main")
	require.ErrorContains(t, err, "push_refs")
	workTree.RunGit("push", lander, "HEAD:refs/land/main")
	requireRefs(tip, "refs/heads/main")
}

func TestPushRefs_keepAdvertisementAndPackSmall(t *testing.T) {
	const path = "/team/app.git/info/refs?service=git-receive-pack"
	f := startFixture(t)
	f.createWithReadme("team/app")
	workTree := testcluster.CloneWorkTree(t, f.Nodes[0].GetRemote("team/app"))
	tip := workTree.CommitFile("a", []byte("a"))
	workTree.RunGit("push", "origin", "main")
	workTree.CommitFile("release", []byte("release"))
	workTree.RunGit("push", "origin", "HEAD:refs/heads/release/1")
	agent := f.Nodes[1].WithToken(f.mintRestrictedToken("team/app", "refs/heads/agent/7", "refs/heads/agent/7-*"))
	var sizes []int
	for _, branchCount := range []int{100, 1200} {
		arguments := []string{"push", "origin"}
		for index := range branchCount {
			arguments = append(arguments, fmt.Sprintf("%s:refs/heads/agent/%d", tip, index))
		}
		workTree.RunGit(arguments...)
		advertisement := string(agent.Send("GET", path, nil).Body)
		require.Equal(t, 1, strings.Count(advertisement, " refs/"))
		require.Contains(t, advertisement, tip+" refs/heads/agent/7")
		sizes = append(sizes, len(advertisement))
	}
	require.Equal(t, sizes[0], sizes[1])
	everyAgent := f.Nodes[2].WithToken(f.mintRestrictedToken("team/app", "refs/heads/agent/*"))
	require.Equal(t, 1200, strings.Count(string(everyAgent.Send("GET", path, nil).Body), " refs/"))

	// The new commit is on release/1, which the token may not write.
	workTree.CommitFile("b", []byte("b"))
	require.Contains(t, workTree.TraceGit("push", "--progress", agent.GetRemote("team/app"), "HEAD:refs/heads/agent/7-fix"), "Total 3 ")
}

func TestPushRefs_passToEveryTokenThatIsObtained(t *testing.T) {
	f := startFixture(t)
	_, base := f.createWithReadme("team/app")
	manager := f.mintToken(api.TokenRequest{Namespace: "team", Access: api.AccessWrite, PushRefs: []string{"refs/heads/agent/*"}}).Token
	obtainers := map[string]func(name string, patterns []string) (string, any){
		"create": func(name string, patterns []string) (string, any) {
			return "/v1/repos", api.CreateRequest{Name: name, PushRefs: patterns}
		},
		"fork": func(name string, patterns []string) (string, any) {
			return "/v1/repos/team/app/forks", api.ForkRequest{Name: name, PushRefs: patterns}
		},
		"mint": func(name string, patterns []string) (string, any) {
			f.Nodes[0].ForkRepository("team/app", name)
			return "/v1/tokens", api.TokenRequest{Repo: name, Access: api.AccessWrite, PushRefs: patterns}
		},
	}
	for kind, newRequest := range obtainers {
		for index, test := range []struct {
			patterns        []string
			allowedBranches string
		}{{nil, "agent/a agent/b"}, {[]string{"refs/heads/agent/a*"}, "agent/a"}, {[]string{}, ""}} {
			name := fmt.Sprintf("team/%s-%d", kind, index)
			path, body := newRequest(name, test.patterns)
			token := decodeJSON[api.Token](t, f.requireStatus(201, manager, "POST", path, body, api.IdempotencyKeyHeader, name)).Token
			require.Equal(t, token, decodeJSON[api.Token](t, f.requireStatus(201, manager, "POST", path, body, api.IdempotencyKeyHeader, name)).Token)
			for _, branch := range []string{"agent/a", "agent/b", "other"} {
				expectedStatus := map[bool]int{true: 201, false: 403}[strings.Contains(test.allowedBranches, branch)]
				f.requireStatus(expectedStatus, token, "POST", "/v1/repos/"+name+"/commits", newOrphanRequest(branch, "a", "a"))
			}
			f.requireStatus(403, token, "DELETE", "/v1/repos/"+name, nil)
		}
		for index, pattern := range []string{"refs/heads/*", "refs/heads/agent*", "refs/land/main"} {
			path, body := newRequest(fmt.Sprintf("team/%s-wider-%d", kind, index), []string{pattern})
			f.requireStatus(403, manager, "POST", path, body)
		}
	}
	agent := f.mintRestrictedToken("team/app", "refs/land/main")
	fork := f.forkWithToken(agent, "team/app", api.ForkRequest{Name: "team/by-agent"})
	commit := newCommitRequest("main", base, "a", "a")
	f.requireStatus(403, fork.Token, "POST", "/v1/repos/team/by-agent/commits", commit)
	commit.Land = true
	f.requireStatus(201, fork.Token, "POST", "/v1/repos/team/by-agent/commits", commit)

	for _, patterns := range []string{`null`, `""`, `[null]`, `[""]`, `["main"]`, `["refs/*/a"]`, `["refs/heads/` + strings.Repeat("a/", 600) + `*"]`} {
		response := f.Nodes[0].Send("POST", "/v1/tokens", `{"repo": "team/app", "access": "push", "push_refs": `+patterns+`}`)
		require.Equal(t, 400, response.StatusCode, patterns)
	}
}

func TestPushRefs_areSetByTheCommandLine(t *testing.T) {
	cli := startFixture(t).newCommandLine()
	created := runJSON[api.Repository](cli, "repo", "create", "team/app", "--push-ref=refs/heads/a,b")
	cli.requireFailure(`["refs/heads/a,b"]`, "repo", "fork", "team/app", "team/fork", "--push-ref=refs/heads/a", "--token="+created.Token)
	for arguments, expected := range map[string][]string{
		"": nil, "--push-ref=none": {}, "--push-ref=refs/tags/* --push-ref=refs/land/main": {"refs/tags/*", "refs/land/main"},
	} {
		require.Equal(t, expected, runJSON[api.Token](cli, strings.Fields("token create --repo=team/app --access=push "+arguments)...).PushRefs)
	}
	cli.requireFailure("expected a full ref name", "token", "create", "--repo=team/app", "--push-ref=")
}
