package product

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestPush_usesOneConnectionAndIsRedirectedOnlyIfItsTokenCanRepeatAPush(t *testing.T) {
	node := startFixture(t).Nodes[0]
	created, workTree := node.CreateRepository("team/app"), testcluster.NewWorkTree(t)
	admin, remote := node.GetRemote(created.Name), node.WithToken(created.Token).GetRemote(created.Name)
	requirePush := func(isRedirected bool, arguments ...string) {
		t.Helper()
		trace := workTree.TraceGit(append([]string{"push"}, arguments...)...)
		require.Equal(t, 1, strings.Count(trace, "Trying "), trace)
		require.Equal(t, isRedirected, strings.Contains(trace, "302 Found"), trace)
	}
	workTree.CommitFile("a", nil)
	requirePush(false, remote, "main", "main:topic")
	workTree.RunGit("commit", "--amend", "--message=Amend the commit")
	requirePush(false, "--force", remote, "main")
	requirePush(false, remote, ":topic")
	requirePush(false, admin, "main:other")

	_, err := workTree.TryGit("-c", "http.followRedirects=false", "push", remote, "main:topic")
	require.ErrorContains(t, err, "302")
	workTree.CommitFile("large", testcluster.GenerateBytes(1, 2<<20))
	requirePush(true, remote, "main:topic")
	requirePush(false, remote, "main")
}

func TestPush_isRedirectedWithinThePrefixOfItsProxy(t *testing.T) {
	node := startFixture(t).Nodes[0]
	target, err := url.Parse(node.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(http.StripPrefix("/git", &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Header.Set("X-Forwarded-Prefix", "/git")
	}}))
	defer proxy.Close()
	created, workTree := node.CreateRepository("team/app"), testcluster.NewWorkTree(t)
	workTree.CommitFile("a", nil)
	for _, refspec := range []string{"main:lock", ":lock", "main:lock"} {
		workTree.RunGit("-c", "http.extraHeader=Authorization: Bearer "+created.Token, "push", proxy.URL+"/git/team/app.git", refspec)
	}
}

// Release 06eae7c received the same requests from this history as from a deliberate repetition.
func TestPush_copyIsNotAppliedAfterAnotherUndonePushAndADryRunOfItsToken(t *testing.T) {
	node := startFixture(t).Nodes[0]
	address, lossy := lossyPaths["retrying-haproxy"](t, getAddress(node))
	direct, workTree := node.GetRemote(node.CreateRepository("team/app").Name), testcluster.NewWorkTree(t)
	remote := strings.Replace(direct, getAddress(node), address, 1)
	workTree.CommitFile("a", nil)
	workTree.RunGit("push", remote, "main:earlier")
	workTree.RunGit("push", remote, ":earlier")
	requireUnknownOutcome(t, workTree, lossy, remote, "main:lock", func() {
		for _, arguments := range [][]string{{":lock"}, {"main:other"}, {":other"}, {"--dry-run", "main:third"}} {
			_, err := workTree.TryGit(append([]string{"push", remote}, arguments...)...)
			assert.NoError(t, err)
		}
	})
	require.Empty(t, workTree.RunGit("ls-remote", direct))
	workTree.RunGit("push", remote, "main:lock")
}

// Git that has asked a credential helper follows the redirect, but posts to the first URL.
func TestPush_withACredentialHelperIsRepeatedButItsCopyIsNotApplied(t *testing.T) {
	node := startFixture(t).Nodes[0]
	created, workTree, lossy := node.CreateRepository("team/app"), testcluster.NewWorkTree(t), startLossyProxy(t, getAddress(node))
	direct, remote := node.GetRemote(created.Name), "http://"+lossy.Address+"/team/app.git"
	workTree.RunGit("config", "credential.helper", "!echo username=git; echo password="+created.Token+"; :")
	workTree.CommitFile("a", nil)
	for range 3 {
		requireUnknownOutcome(t, workTree, lossy, remote, "main:lock", func() {
			for _, arguments := range [][]string{{direct, ":refs/heads/lock"}, {"--dry-run", remote, "main:other"}} {
				_, err := workTree.TryGit(append([]string{"push"}, arguments...)...)
				assert.NoError(t, err)
			}
		})
		require.Empty(t, workTree.RunGit("ls-remote", direct))
		workTree.RunGit("push", remote, "main:lock")
		workTree.RunGit("push", remote, ":lock")
	}

	// A new update succeeds behind a proxy too, and so does one that was rejected.
	workTree.RunGit("config", "http.extraHeader", "X-Forwarded-For: 192.0.2.1")
	node.Call(http.MethodPatch, "/v1/repos/team/app", map[string]int{"max_bytes": 1}, nil)
	workTree.CommitFile("b", nil)
	for range 2 {
		_, err := workTree.TryGit("push", remote, "main")
		require.ErrorContains(t, err, "remote rejected")
	}
	node.Call(http.MethodPatch, "/v1/repos/team/app", map[string]int{"max_bytes": 1 << 20}, nil)
	workTree.RunGit("push", remote, "main")
}
