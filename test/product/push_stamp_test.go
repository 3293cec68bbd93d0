package product

import (
	"bytes"
	"fmt"
	"io"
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

// helperSession runs git with a credential helper behind a proxy, which can resend any POST.
type helperSession struct {
	*testcluster.WorkTree
	t      *testing.T
	node   *testcluster.Node
	proxy  *httptest.Server
	pushes chan *http.Request
}

// startHelperSession uses the admin token. Its proxy has one connection to node, which all clients share.
func startHelperSession(t *testing.T, node *testcluster.Node, isForwarded bool) *helperSession {
	target, err := url.Parse(node.URL)
	require.NoError(t, err)
	s := &helperSession{WorkTree: testcluster.NewWorkTree(t), t: t, node: node, pushes: make(chan *http.Request, 1)}
	s.proxy = httptest.NewServer(&httputil.ReverseProxy{Transport: &http.Transport{MaxConnsPerHost: 1}, Rewrite: func(request *httputil.ProxyRequest) {
		if request.SetURL(target); isForwarded {
			request.SetXForwarded()
		}
		if request.In.Method == http.MethodPost {
			body, err := io.ReadAll(request.In.Body)
			assert.NoError(t, err)
			recorded, err := http.NewRequestWithContext(t.Context(), http.MethodPost, s.proxy.URL+request.In.URL.Path, bytes.NewReader(body))
			assert.NoError(t, err)
			recorded.Header, request.Out.Body = request.In.Header.Clone(), io.NopCloser(bytes.NewReader(body))
			s.pushes <- recorded
		}
	}})
	t.Cleanup(s.proxy.Close)
	remote, err := url.Parse(node.GetRemote("a/b"))
	require.NoError(t, err)
	token, _ := remote.User.Password()
	s.RunGit("config", "credential.helper", "!echo username=git; echo password="+token+"; :")
	s.CommitFile("a", nil)
	return s
}

func (s *helperSession) pushRefspec(name, refspec string) *http.Request {
	s.RunGit("push", s.proxy.URL+"/"+name+".git", refspec)
	return <-s.pushes
}

func (s *helperSession) requireRefusedCopy(name string, push *http.Request) {
	s.t.Helper()
	s.RunGit("push", "--dry-run", s.proxy.URL+"/"+name+".git", "main:idle")
	push.Body, _ = push.GetBody()
	response, err := s.proxy.Client().Do(push)
	require.NoError(s.t, err)
	defer response.Body.Close()
	<-s.pushes
	report, err := io.ReadAll(response.Body)
	require.NoError(s.t, err)
	require.Contains(s.t, string(report), "an earlier copy may have been applied")
	require.Empty(s.t, s.RunGit("ls-remote", s.node.GetRemote(name)))
}

func TestPush_withACredentialHelperBehindAProxyIsRepeatedButItsCopyIsNotApplied(t *testing.T) {
	node := startFixture(t).Nodes[0]
	for _, isForwarded := range []bool{false, true} {
		for _, refspec := range []string{"main:refs/heads/lock", "main:refs/land/lock"} {
			for _, reusesName := range []bool{false, true} {
				name := fmt.Sprintf("%t/%s-%t", isForwarded, strings.Split(refspec, "/")[1], reusesName)
				t.Run(name, func(t *testing.T) {
					s := startHelperSession(t, node, isForwarded)
					node.CreateRepository(name)
					for range 3 {
						push := s.pushRefspec(name, refspec)
						if reusesName {
							node.DeleteRepository(name)
							node.CreateRepository(name)
						} else {
							node.Call(http.MethodPatch, "/v1/repos/"+name, map[string]string{"default_branch": "main"}, nil)
							s.RunGit("push", node.GetRemote(name), ":lock")
						}
						s.requireRefusedCopy(name, push)
					}
				})
			}
		}
	}
}

// A stamped advertisement lacks report-status-v2.
func TestLanding_reportsTheNewTipAfterARedirect(t *testing.T) {
	node := startFixture(t).Nodes[0]
	remote, workTree := node.GetRemote(node.CreateRepository("team/app").Name), testcluster.NewWorkTree(t)
	workTree.CommitFile("a", nil)
	for _, refspec := range []string{"main", "main:topic", ":topic"} {
		workTree.RunGit("push", remote, refspec)
	}
	landed := workTree.CommitFile("b", nil)
	require.Contains(t, workTree.RunGit("push", "--porcelain", remote, "main:refs/land/main"), ".."+landed[:7])
}
