package proxy

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/protocol"
	"gitfleet/test/testcluster"
)

// startRecordingProxy starts an HTTP proxy for target that adds no header. takePost returns a function that resends the last POST so far.
// It calls delayPost before it forwards one.
func startRecordingProxy(t *testing.T, target string, delayPost func()) (proxyURL string, takePost func() (resend func() string)) {
	targetURL, err := url.Parse(target)
	require.NoError(t, err)
	forwarder := &httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(targetURL)
		request.Out.Host = request.In.Host
	}}
	var last atomic.Pointer[func() string]
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			body, err := io.ReadAll(request.Body)
			assert.NoError(t, err)
			delayPost()
			copied := request.Clone(t.Context())
			request.Body, copied.Body = io.NopCloser(bytes.NewReader(body)), io.NopCloser(bytes.NewReader(body))
			last.Store(new(func() string {
				response := httptest.NewRecorder()
				forwarder.ServeHTTP(response, copied)
				return response.Body.String()
			}))
		}
		forwarder.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	return server.URL, func() func() string { return *last.Load() }
}

func TestProxy_appliesNoCopyOfAPushAfterAnotherAdvertisement(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	proxy := cluster.StartProxy(t, cluster.ListURLs())
	a := startAgent(t, proxy, repositoryName)
	frontURL, takePost := startRecordingProxy(t, proxy.URL, func() {})
	remote := testcluster.NewClient(t, frontURL, a.repository.Token).GetRemote(repositoryName)
	advertise := func() { a.RunGit("push", "--dry-run", remote, "main:refs/heads/other") }

	a.RunGit("push", remote, "main:refs/heads/kept")
	resend := takePost()
	advertise()
	require.Contains(t, resend(), protocol.PossibleCopyReason, "the copy of an applied push is no rejection")

	for round := range 4 { // The later rounds post to a redirected URL.
		a.RunGit("push", remote, "main:refs/heads/topic")
		resend := takePost()
		a.RunGit("push", remote, ":refs/heads/topic")
		if round%2 == 1 {
			proxy.Kill()
			proxy.Start()
			proxy.WaitUntilReady()
		}
		advertise()
		require.Contains(t, resend(), protocol.PossibleCopyReason, "round %d", round)
		require.Empty(t, a.RunGit("ls-remote", "origin", "topic"), "round %d", round)
	}
}

func TestProxy_letsACredentialHelperRepeatAnUpdate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	proxy := cluster.StartProxy(t, cluster.ListURLs())
	a := startAgent(t, proxy, repositoryName)
	a.RunGit("config", "credential.helper", "!f() { echo username=git; echo password="+a.repository.Token+"; }; f")
	remote := proxy.URL + "/" + repositoryName + ".git"
	for range 6 {
		a.RunGit("push", remote, "main:refs/heads/topic")
		require.True(t, strings.HasPrefix(a.RunGit("ls-remote", "origin", "topic"), a.firstCommit))
		a.RunGit("push", remote, ":refs/heads/topic")
	}
}

func TestPush_isDecidedByEventsThatTheOwnerDoesNotCache(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	proxy := cluster.StartProxy(t, cluster.ListURLs())
	a := startAgent(t, proxy, repositoryName)
	// The owner caches 24,576 updates, and searches more than 256 writes outside its write queue.
	addEvents := func() {
		for index := range 260 {
			arguments := []string{"push", "--quiet", cluster.Nodes[0].GetRemote(repositoryName)}
			for refIndex := range 100 {
				arguments = append(arguments, fmt.Sprintf("%s:refs/heads/filler-%d-%d", []string{"main", ""}[index%2], index/2, refIndex))
			}
			_, err := a.TryGit(arguments...)
			assert.NoError(t, err)
		}
	}
	frontURL, takePost := startRecordingProxy(t, proxy.URL, addEvents)
	a.RunGit("push", "origin", "main:refs/heads/topic")
	a.RunGit("push", "origin", ":refs/heads/topic")
	a.RunGit("push", testcluster.NewClient(t, frontURL, a.repository.Token).GetRemote(repositoryName), "main:refs/heads/topic")
	a.RunGit("push", "origin", ":refs/heads/topic")
	require.Contains(t, takePost()(), protocol.PossibleCopyReason)
	require.Empty(t, a.RunGit("ls-remote", "origin", "topic"))
}

func TestProxy_letsACredentialHelperRepeatAnUpdateDuringOtherCommands(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
	proxy := cluster.StartProxy(t, cluster.ListURLs())
	a := startAgent(t, proxy, repositoryName)
	a.RunGit("config", "credential.helper", "!f() { echo username=git; echo password="+a.repository.Token+"; }; f")
	// The last advertisement follows an undone push, so its tag differs from that of the delayed push.
	frontURL, _ := startRecordingProxy(t, proxy.URL, func() {
		for _, arguments := range [][]string{{"main:refs/heads/other"}, {":refs/heads/other"}, {"--dry-run", "main:refs/heads/other"}} {
			_, err := a.TryGit(append([]string{"push", proxy.URL + "/" + repositoryName + ".git"}, arguments...)...)
			assert.NoError(t, err)
		}
	})
	for range 6 {
		a.RunGit("push", frontURL+"/"+repositoryName+".git", "main:refs/heads/topic")
		require.True(t, strings.HasPrefix(a.RunGit("ls-remote", "origin", "topic"), a.firstCommit))
		a.RunGit("push", proxy.URL+"/"+repositoryName+".git", ":refs/heads/topic")
	}
}
