package proxy

import (
	"io"
	"net"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/proxy/tunnel/tunneltest"
)

// member is a node with its own recovery and peers.
type member struct {
	tunneltest.Node
	isRecovered          atomic.Bool
	peerURLs, silentURLs []string
}

func (m *member) HasRecovery(id string) bool { return id == m.GetRecoveryID() }

func (m *member) GetRecoveryID() string {
	if m.isRecovered.Load() {
		return tunneltest.RecoveryID
	}
	return ""
}

func (m *member) GetStatus() *tunnel.NodeStatus {
	status := m.Node.GetStatus()
	status.PeerURLs, status.SilentURLs = m.peerURLs, m.silentURLs
	return status
}

func startTestPool(t *testing.T, seed *url.URL, isDirect bool) *pool {
	pinned, err := openPin("")
	require.NoError(t, err)
	p := startPool([]*url.URL{seed}, nil, isDirect, pinned)
	t.Cleanup(p.stop)
	<-p.started
	return p
}

// waitForRecovery waits until p has pinned the recovery and closed its connections to banned nodes.
func waitForRecovery(t *testing.T, p *pool, banned *link) {
	require.Eventually(t, func() bool {
		return p.pin.getCluster().RecoveryID == tunneltest.RecoveryID && !banned.isUsable()
	}, time.Minute, 10*time.Millisecond)
}

func TestPool_learnsARecoveryFromAPeerThatNoRequestUses(t *testing.T) {
	t.Parallel()
	for _, isSilent := range []bool{false, true} {
		survivor, banned := new(member), new(member)
		if banned.peerURLs = []string{tunneltest.StartServer(t, survivor).String()}; isSilent {
			banned.peerURLs, banned.silentURLs = nil, banned.peerURLs
		}
		p := startTestPool(t, tunneltest.StartServer(t, banned), true)
		link, err := p.selectLink(t.Context(), "", nil)
		require.NoError(t, err)
		survivor.isRecovered.Store(true)
		waitForRecovery(t, p, link)
	}
}

func TestPool_asksTheSilentPeersOfANodeBeforeItsFirstRequest(t *testing.T) {
	t.Parallel()
	survivor := new(member)
	survivor.isRecovered.Store(true)
	survivorURL := tunneltest.StartServer(t, survivor).String()
	p := startTestPool(t, tunneltest.StartServer(t, &member{silentURLs: []string{survivorURL}}), true)
	link, err := p.selectLink(t.Context(), "", nil)
	require.NoError(t, err)
	require.Equal(t, survivorURL, link.peer.url.String())
}

func TestPool_learnsARecoveryBehindAReloadedBalancer(t *testing.T) {
	t.Parallel()
	survivor := new(member)
	survivor.isRecovered.Store(true)
	var target atomic.Pointer[url.URL]
	target.Store(tunneltest.StartServer(t, new(member)))
	survivorURL := tunneltest.StartServer(t, survivor)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		copyBytes := func(output, input net.Conn) {
			defer output.Close()
			_, _ = io.Copy(output, input) // Either end may close first.
		}
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := net.Dial("tcp", target.Load().Host); err == nil {
				go copyBytes(client, server)
				go copyBytes(server, client)
			}
		}
	}()
	p := startTestPool(t, &url.URL{Scheme: "http", Host: listener.Addr().String()}, false)
	link, err := p.selectLink(t.Context(), "", nil)
	require.NoError(t, err)
	target.Store(survivorURL)
	waitForRecovery(t, p, link)
}
