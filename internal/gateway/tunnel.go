package gateway

import (
	"cmp"
	"context"
	"math/rand/v2"
	"net/http"
	"net/netip"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/connlimit"
	"gitfleet/internal/support/status"
)

const (
	// announcedPeerCount other nodes are named to a proxy, so that it outlasts the nodes of its configuration.
	announcedPeerCount = 3
	// announcedSilentCount members that are not live are named too, because they may have banned this node.
	announcedSilentCount = 8
)

// serveTunnel serves the connection of a `gitfleet proxy` until it ends.
func (s *Server) serveTunnel(writer http.ResponseWriter, request *http.Request) {
	if request.Header.Get("Upgrade") != tunnel.Protocol {
		writeJSONError(writer, status.Errorf(status.Invalid, "the header 'Upgrade: %s' is missing: a load balancer must pass it on", tunnel.Protocol))
		return
	}
	address := netip.AddrPortFrom(findClientAddress(request, s.config.TrustedProxies), 0)
	conn, err := httpserver.Upgrade(writer, tunnel.Protocol)
	if err != nil {
		writeJSONError(writer, markInvalid(err))
		return
	}
	s.tunnels.ServeConn(conn, connlimit.FromContext(request.Context()), address.String())
}

// tunnelNode implements tunnel.Node.
type tunnelNode struct{ *Server }

func (n tunnelNode) ServeTunneled(exchange *tunnel.Exchange, request *http.Request) {
	if head := exchange.Head; len(head.PushTicket) > 0 && isPushOrUpload(request) {
		request = request.WithContext(auth.WithPushTicket(request.Context(), head.PushTicket, head.Target))
	}
	n.ServeHTTP(exchange, request)
}

// isPushOrUpload selects the requests that have model.PushGracePeriod.
func isPushOrUpload(request *http.Request) bool {
	if operation, _, isGit := smarthttp.MatchRoute(request.Method, request.URL.Path, request.URL.RawQuery); isGit {
		return operation == smarthttp.Push
	}
	_, _, isLFS := api.MatchLFSPath(request.URL.Path)
	return isLFS && request.Method == http.MethodPut
}

func (n tunnelNode) IssuePushTicket(ctx context.Context, head *tunnel.RequestHead) ([]byte, error) {
	header := http.Header{}
	for _, field := range head.Fields {
		header.Add(field.Name, field.Value)
	}
	authorization := header.Get("Authorization")
	if head.Method == http.MethodPut {
		authorization = cmp.Or(header.Get(lfsAuthorizationHeader), authorization)
	}
	token, _ := auth.ParseAuthorization(authorization)
	ticket, err := n.authority.IssuePushTicket(ctx, token, head.Target)
	if status.GetCode(err) == status.Unauthenticated {
		return nil, nil
	}
	return ticket, err
}

func (n tunnelNode) GetStatus() *tunnel.NodeStatus {
	config := &n.config
	return &tunnel.NodeStatus{
		ClusterID: config.Cluster.GetClusterID(), ShardCount: config.Directory.GetShardCount(), URL: config.Cluster.GetNodeURL(config.Network.Self()),
		IsReady: config.getFault() == nil && config.Cluster.IsReady(), IsWithdrawn: n.IsWithdrawn(),
		PeerURLs: n.sampleURLs(config.Directory.ListLiveNodes(), announcedPeerCount), SilentURLs: n.sampleURLs(config.Cluster.ListSilentNodes(), announcedSilentCount),
	}
}

// sampleURLs returns the URLs of up to maxCount of nodes, from a random index.
func (n tunnelNode) sampleURLs(nodes []model.NodeID, maxCount int) (urls []string) {
	start := rand.Uint()
	for offset := range uint(min(len(nodes), maxCount)) {
		urls = append(urls, n.config.Cluster.GetNodeURL(nodes[(start+offset)%uint(len(nodes))]))
	}
	return urls
}

func (n tunnelNode) FindRoute(shard model.ShardID) (ownerURL string, baseIndex uint64) {
	owner, baseIndex := n.config.Router.GetKnownRoute(shard)
	if owner != 0 && owner != n.config.Network.Self() {
		ownerURL = n.config.Cluster.GetNodeURL(owner)
	}
	return ownerURL, baseIndex
}

func (n tunnelNode) IsWithdrawn() bool          { return n.config.Cluster.IsWithdrawn() }
func (n tunnelNode) GetRecoveryID() string      { return n.config.Cluster.GetRecoveryID() }
func (n tunnelNode) HasRecovery(id string) bool { return n.config.Cluster.HasRecovery(id) }
