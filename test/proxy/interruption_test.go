package proxy

import (
	"bytes"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/test/lossyproxy"
	"gitfleet/test/testcluster"
)

func TestProxy_hidesAnInterruption(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	node := cluster.Nodes[0]
	relay := startRelay(t, getAddress(node))
	proxy := cluster.StartProxy(t, []string{relay.url}, "--direct=false")
	rewind := func(a *agent) error {
		_, err := a.TryGit("push", "--force", node.GetRemote(a.repository.Name), a.firstCommit+":refs/heads/main")
		return err
	}

	for name, size := range map[string]int{"small": 100, "large": 3 << 20} {
		t.Run("an applied "+name+" push is reported and not repeated", func(t *testing.T) {
			a, before := startAgent(t, proxy, "applied/"+name), proxy.ReadMetric(appliedResolutions)
			a.CommitFile("file", testcluster.GenerateBytes(1, size))
			relay.breakAt("unpack ok", func(func()) { assert.NoError(t, rewind(a)) })
			a.RunGit("push")
			require.Equal(t, a.firstCommit, a.readTip("origin"))
			require.Greater(t, proxy.ReadMetric(appliedResolutions), before)
		})
	}
	t.Run("a partial rejection is reported as it committed", func(t *testing.T) {
		a := startAgent(t, proxy, "agents/partial")
		a.CommitFile("file", []byte("content"))
		relay.breakAt("unpack ok", func(func()) {
			_, err := a.TryGit("push", node.GetRemote(a.repository.Name), ":refs/heads/topic")
			assert.NoError(t, err)
		})
		_, err := a.TryGit("push", "origin", "main:refs/heads/topic", "main:refs/heads/main/nested")
		require.ErrorContains(t, err, "[new branch]      main -> topic")
		require.ErrorContains(t, err, "[remote rejected] main -> main/nested")
		require.Empty(t, a.RunGit("ls-remote", "origin", "topic"))
	})
	for name, size := range map[string]int{"small": 100, "large": 3 << 20} {
		t.Run("a ref outside push_refs stays rejected in a "+name+" push", func(t *testing.T) {
			a, before := startAgent(t, proxy, "denied/"+name), proxy.ReadMetric(appliedResolutions)
			var token api.Token
			node.Call(http.MethodPost, "/v1/tokens", api.TokenRequest{Repo: a.repository.Name, Access: api.AccessPush, PushRefs: []string{"refs/land/main"}}, &token)
			tip := a.CommitFile("file", testcluster.GenerateBytes(1, size))
			relay.breakAt("unpack ok", func(func()) {})
			_, err := a.TryGit("push", proxy.WithToken(token.Token).GetRemote(a.repository.Name), "main:refs/heads/denied", "main:refs/land/main")
			require.ErrorContains(t, err, "[remote rejected] main -> denied (the token may not change this ref")
			require.ErrorContains(t, err, a.firstCommit[:7]+".."+tip[:7]+"  main -> refs/land/main")
			require.Equal(t, tip+"\trefs/heads/main", a.RunGit("ls-remote", "--heads", "origin"))
			require.Greater(t, proxy.ReadMetric(appliedResolutions), before)
		})
	}
	t.Run("a delayed push is never applied", func(t *testing.T) {
		a, before := startAgent(t, proxy, "agents/delayed"), proxy.ReadMetric(abortedResolutions)
		tip, deliveries := a.CommitFile("file", []byte("content")), make(chan func(), 1)
		relay.breakAt("PACK", func(deliver func()) { deliveries <- deliver })
		a.RunGit("push")
		require.Equal(t, tip, a.readTip("origin"))
		require.Greater(t, proxy.ReadMetric(abortedResolutions), before)
		require.NoError(t, rewind(a))
		countArrivals := func() float64 {
			return node.ReadMetric(`gitfleet_router_retries_total{code="attempt_expired"}`) + node.ReadMetric(`gitfleet_http_request_duration_seconds_count{operation="push"}`)
		}
		arrivalCount := countArrivals()
		(<-deliveries)()
		testcluster.WaitUntil(t, func() error {
			if countArrivals() == arrivalCount {
				return errors.New("the delayed push has not reached its owner")
			}
			return nil
		})
		require.Equal(t, a.firstCommit, a.readTip("origin"))
	})
	t.Run("an outcome that cannot be read is unknown", func(t *testing.T) {
		a := startAgent(t, proxy, "agents/unknown")
		a.CommitFile("file", []byte("content"))
		relay.breakAt("unpack ok", func(func()) { assert.NoError(t, node.TryCall(http.MethodDelete, "/v1/repos/agents/unknown", nil, nil)) })
		_, err := a.TryGit("push")
		require.ErrorContains(t, err, "504")
	})
	t.Run("a clone is repeated", func(t *testing.T) {
		a, content := startAgent(t, proxy, "agents/cloned"), testcluster.GenerateBytes(2, 2<<20)
		a.RunGit("config", "core.compression", "0")
		tip := a.CommitFile("file", bytes.Join([][]byte{content, content[:1000]}, bytes.Repeat([]byte("[marker]"), 3)))
		a.RunGit("push")
		relay.breakAt("[marker]", func(func()) {})
		require.Equal(t, tip, testcluster.CloneWorkTree(t, proxy.GetRemote(a.repository.Name)).RunGit("rev-parse", "HEAD"))
		require.Nil(t, relay.fault.Load())
	})
	t.Run("a REST write is applied once", func(t *testing.T) {
		relay.breakAt(`"remote"`, func(func()) {})
		created := proxy.CreateRepository("agents/created")
		require.Nil(t, relay.fault.Load())
		var current api.Repository
		node.WithToken(created.Token).Call(http.MethodGet, "/v1/repos/agents/created", nil, &current)
		require.Equal(t, created.ID, current.ID)
	})
	t.Run("a REST failure after an interruption is unknown", func(t *testing.T) {
		relay.breakAt("agents/created", func(func()) {})
		response := proxy.Send(http.MethodPost, "/v1/repos", api.CreateRequest{Name: "agents/created"})
		require.Equal(t, http.StatusGatewayTimeout, response.StatusCode)
		require.Contains(t, string(response.Body), "outcome_unknown")
	})
	for name, addsHeader := range map[string]bool{"forwarded": true, "transparent": false} {
		t.Run("a push that git resends through a "+name+" HTTP proxy is not applied twice", func(t *testing.T) {
			a := startAgent(t, proxy, "resent/"+name)
			front := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
				if request.Out.URL.Scheme, request.Out.URL.Host = "http", getAddress(proxy.Node); addsHeader {
					request.SetXForwarded()
				}
			}})
			defer front.Close()
			lossy, err := lossyproxy.Start(front.Listener.Addr().String())
			require.NoError(t, err)
			defer lossy.Close()
			tip := a.CommitFile("file", []byte("content"))
			lossy.LoseNextReport(func() {
				if assert.NoError(t, rewind(a)); addsHeader {
					_, err := a.TryGit("push", "--dry-run")
					assert.NoError(t, err)
				}
			})
			remote := testcluster.NewClient(t, "http://"+lossy.Address, a.repository.Token).GetRemote(a.repository.Name)
			_, err = a.TryGit("push", remote, "main")
			require.Regexp(t, "504|may have arrived twice", err)
			require.Equal(t, a.firstCommit, a.readTip("origin"))
			a.RunGit("push", remote, "main")
			require.Equal(t, tip, a.readTip("origin"))
		})
	}
	t.Run("git cannot resend a push", func(t *testing.T) {
		a := startAgent(t, proxy, "resent/direct")
		a.CommitFile("file", []byte("content"))
		require.Regexp(t, `(?s)Connection: close.*POST /resent/direct`, a.TraceGit("push"), "libcurl resends only on a reused connection")
	})
}
