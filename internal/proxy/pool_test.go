package proxy

import (
	"io"
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/proxy/tunnel/tunneltest"
)

// withdrawableNode answers each request with its name.
type withdrawableNode struct {
	tunneltest.Node
	url         *url.URL
	ownerURL    atomic.Pointer[string]
	isWithdrawn atomic.Bool
}

func startWithdrawableNode(t *testing.T, name string) *withdrawableNode {
	n := &withdrawableNode{Node: func(exchange *tunnel.Exchange, _ *http.Request) { _, _ = io.WriteString(exchange, name) }}
	n.ownerURL.Store(new(""))
	n.url = tunneltest.StartServer(t, n)
	return n
}

func (n *withdrawableNode) IsWithdrawn() bool { return n.isWithdrawn.Load() }

func (n *withdrawableNode) FindRoute(model.ShardID) (string, uint64) { return *n.ownerURL.Load(), 0 }

func (n *withdrawableNode) GetStatus() *tunnel.NodeStatus {
	status := n.Node.GetStatus()
	status.IsWithdrawn = n.IsWithdrawn()
	return status
}

func TestPool_avoidsAWithdrawnOwnerWhileAnotherNodeCanServe(t *testing.T) {
	t.Parallel()
	owner, other := startWithdrawableNode(t, "owner"), startWithdrawableNode(t, "other")
	owner.ownerURL.Store(new(owner.url.String()))
	other.ownerURL.Store(new(owner.url.String()))
	p, err := newProxy(t.Context(), Config{
		URLs: []string{owner.url.String(), other.url.String()}, StateDirectory: t.TempDir(), MaxSpoolBytes: 1 << 20, RetryTimeout: time.Minute,
	})
	require.NoError(t, err)
	t.Cleanup(p.pool.stop)
	listener, err := httpserver.Listen("127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan struct{})
	t.Cleanup(func() { <-served })
	go func() { p.serveClients(listener); close(served) }()
	sendRequest := func() (nodeName string) {
		_, nodeName = sendPost(t, "http://"+listener.Addr().String()+"/v1/repos/team/project/commits", "{}")
		return nodeName
	}
	waitForNode := func(expected string) {
		t.Helper()
		require.Eventually(t, func() bool { return sendRequest() == expected }, time.Minute, 10*time.Millisecond)
	}
	waitForNode("owner")

	owner.isWithdrawn.Store(true)
	sendRequest() // Its response announces the withdrawal.
	for range 20 {
		require.Equal(t, "other", sendRequest())
	}
	owner.isWithdrawn.Store(false)
	waitForNode("owner")

	owner.isWithdrawn.Store(true)
	other.isWithdrawn.Store(true)
	for range 20 {
		require.Contains(t, []string{"owner", "other"}, sendRequest())
	}
}
