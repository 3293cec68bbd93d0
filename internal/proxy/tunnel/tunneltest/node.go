// Package tunneltest serves tunnels without a cluster.
package tunneltest

import (
	"context"
	"net/http"
	"net/url"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/support/connlimit"
)

// ShardCount is that of the cluster of a Node.
const ShardCount = 64

// RecoveryID is the only forced recovery of a Node.
const RecoveryID = "known"

// Node implements tunnel.Node with one function. It owns every shard.
type Node func(*tunnel.Exchange, *http.Request)

func (n Node) ServeTunneled(exchange *tunnel.Exchange, request *http.Request) { n(exchange, request) }
func (Node) FindRoute(model.ShardID) (string, uint64)                         { return "", 0 }
func (Node) IsWithdrawn() bool                                                { return false }
func (Node) GetRecoveryID() string                                            { return RecoveryID }
func (Node) HasRecovery(id string) bool                                       { return id == RecoveryID }

func (Node) IssuePushTicket(context.Context, *tunnel.RequestHead) ([]byte, error) { return nil, nil }

func (Node) GetStatus() *tunnel.NodeStatus {
	return &tunnel.NodeStatus{ClusterID: "test", ShardCount: ShardCount, IsReady: true}
}

// Start serves n on a loopback port until t ends.
func (n Node) Start(t testing.TB) *url.URL { return StartServer(t, n) }

// StartServer serves node on a loopback port until t ends.
func StartServer(t testing.TB, node tunnel.Node) *url.URL {
	server := tunnel.NewServer(node, time.Hour)
	go server.Serve()
	upgrades := httpserver.New(httpserver.Config{
		StallTimeout: time.Hour, IdleTimeout: time.Hour, MaxConnections: 10_000,
		Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if conn, err := httpserver.Upgrade(writer, tunnel.Protocol); err == nil {
				server.ServeConn(conn, connlimit.FromContext(request.Context()), request.RemoteAddr)
			}
		}),
	})
	listener, err := httpserver.Listen("127.0.0.1:0")
	require.NoError(t, err)
	go upgrades.Serve(listener)
	t.Cleanup(func() {
		server.Shutdown()
		require.NoError(t, upgrades.Shutdown(context.Background()))
	})
	return &url.URL{Scheme: "http", Host: listener.Addr().String()}
}
