// Package peertest runs the peer inside a test.
package peertest

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/deployment"
	"gitfleet/bench/gitclient"
	"gitfleet/bench/peer"
)

// Interceptor handles a request in place of the peer, to which it may forward.
type Interceptor func(w http.ResponseWriter, r *http.Request, peer http.Handler)

// Forward is the Interceptor that changes nothing.
func Forward(w http.ResponseWriter, r *http.Request, peer http.Handler) { peer.ServeHTTP(w, r) }

// Start serves an empty peer until the test ends.
func Start(t *testing.T, intercept Interceptor) *deployment.Deployment {
	const adminToken = "admin"
	handler := peer.NewHandler(t.TempDir(), adminToken)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { intercept(w, r, handler) }))
	t.Cleanup(server.Close)
	d := deployment.NewRemote([]string{server.URL}, adminToken)
	require.NoError(t, d.Resolve(gitclient.DefaultTimeout, nil))
	return d
}

type discardingWriter struct {
	original http.ResponseWriter
}

// DiscardResponse returns a writer that sends nothing to w.
func DiscardResponse(w http.ResponseWriter) http.ResponseWriter { return discardingWriter{w} }

func (discardingWriter) Header() http.Header            { return http.Header{} }
func (discardingWriter) Write(data []byte) (int, error) { return len(data), nil }
func (discardingWriter) WriteHeader(int)                {}
func (d discardingWriter) Unwrap() http.ResponseWriter  { return d.original }
