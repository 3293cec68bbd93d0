package product

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

// disconnectingProxy is a TCP proxy that can close a connection at the POST of a push.
type disconnectingProxy struct {
	address         string
	connectionCount atomic.Int32
	// dropsRequest and dropsResponse apply to the next push.
	dropsRequest, dropsResponse atomic.Bool
}

func startDisconnectingProxy(t *testing.T, target string) *disconnectingProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	p := &disconnectingProxy{address: listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			p.connectionCount.Add(1)
			go p.relayConnection(client, target)
		}
	}()
	return p
}

// filterWriter fails instead of writing the bytes that isDropped selects.
type filterWriter struct {
	output    io.Writer
	isDropped func([]byte) bool
}

func (w filterWriter) Write(data []byte) (int, error) {
	if w.isDropped(data) {
		return 0, io.ErrClosedPipe
	}
	return w.output.Write(data)
}

func (p *disconnectingProxy) relayConnection(client net.Conn, target string) {
	defer client.Close()
	server, err := net.Dial("tcp", target)
	if err != nil {
		return
	}
	go func() {
		defer server.Close()
		_, _ = io.Copy(filterWriter{server, func(data []byte) bool {
			if !bytes.HasPrefix(data, []byte("POST")) || !p.dropsRequest.Swap(false) {
				return false
			}
			// Git does not resend a request that it could not finish sending.
			if request, err := http.ReadRequest(bufio.NewReader(io.MultiReader(bytes.NewReader(data), client))); err == nil {
				_, _ = io.Copy(io.Discard, request.Body)
			}
			return true
		}}, client)
	}()
	_, _ = io.Copy(filterWriter{client, func(data []byte) bool {
		return bytes.Contains(data, []byte("receive-pack-result")) && p.dropsResponse.Swap(false)
	}}, server)
}

func TestPush_resentByGitIsNeverReportedAsRejected(t *testing.T) {
	node := startFixture(t).Nodes[0]
	node.CreateRepository("team/app")
	_, address, _ := strings.Cut(node.URL, "://")
	proxy := startDisconnectingProxy(t, address)
	remote := strings.Replace(node.GetRemote("team/app"), address, proxy.address, 1)
	workTree := testcluster.NewWorkTree(t)
	workTree.RunGit("config", "http.postBuffer", "8m") // Git does not resend a push that exceeds it.
	requireTip := func(expected string) {
		t.Helper()
		require.Contains(t, workTree.RunGit("ls-remote", node.GetRemote("team/app"), "main"), expected)
	}

	tip := workTree.CommitFile("a", []byte("a"))
	workTree.RunGit("push", remote, "main")
	requireTip(tip)
	require.EqualValues(t, 1, proxy.connectionCount.Load())

	for seed, size := range []int{100, 600 << 10, 4 << 20} {
		tip = workTree.CommitFile("lost-request", testcluster.GenerateBytes(uint64(2*seed), size))
		proxy.dropsRequest.Store(true)
		workTree.RunGit("push", remote, "main")
		requireTip(tip)
		require.False(t, proxy.dropsRequest.Load())

		tip = workTree.CommitFile("lost-response", testcluster.GenerateBytes(uint64(2*seed+1), size))
		proxy.dropsResponse.Store(true)
		_, err := workTree.TryGit("push", remote, "main")
		require.ErrorContains(t, err, "an earlier copy may have been applied")
		require.NotContains(t, err.Error(), "rejected]")
		requireTip(tip)
	}

	requireLostRace(t, workTree, remote, node.GetRemote("team/app"))
}

func TestPush_losesRaceBehindProxyWithoutHeadersOrKeepAlive(t *testing.T) {
	node := startFixture(t).Nodes[0]
	direct := node.GetRemote(node.CreateRepository("team/app").Name)
	target, err := url.Parse(node.URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) { request.SetURL(target) }, Transport: &http.Transport{MaxIdleConnsPerHost: -1},
	})
	defer proxy.Close()
	workTree := testcluster.NewWorkTree(t)
	workTree.CommitFile("a", nil)
	workTree.CommitFile("b", nil)
	workTree.RunGit("push", direct, "main")
	requireLostRace(t, workTree, strings.Replace(direct, target.Host, proxy.Listener.Addr().String(), 1), direct)
}

// requireLostRace pushes to remote while a hook moves the branch, through direct, between the advertisement and the POST.
func requireLostRace(t *testing.T, workTree *testcluster.WorkTree, remote, direct string) {
	t.Helper()
	hooks := t.TempDir()
	hook := "#!/bin/sh\ngit push -q --no-verify --force " + direct + " main~2:main\n"
	require.NoError(t, os.WriteFile(filepath.Join(hooks, "pre-push"), []byte(hook), 0o700))
	workTree.CommitFile("loser", nil)
	_, err := workTree.TryGit("-c", "core.hooksPath="+hooks, "push", remote, "main")
	require.ErrorContains(t, err, "main -> main (fetch first)")
}
