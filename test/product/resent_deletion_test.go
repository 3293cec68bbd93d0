package product

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/testcluster"
)

func TestShippedNginx_appliesAResentDeletionOnce(t *testing.T) {
	f := startFixtureWithOptions(t, testcluster.Options{NodeCount: 1, NodeFlags: []string{"--restore-window=1h"}})
	nodeURL, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	var dropsResponse atomic.Bool
	var requestCount atomic.Int32
	forwarder := httputil.NewSingleHostReverseProxy(nodeURL)
	link := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		if dropsResponse.Swap(false) {
			forwarder.ServeHTTP(httptest.NewRecorder(), request)
			panic(http.ErrAbortHandler)
		}
		forwarder.ServeHTTP(writer, request)
	}))
	defer link.Close()
	proxied := testcluster.NewClient(t, "http://"+testcluster.StartShippedProxy(t, "nginx", "", link.Listener.Addr().String()).Address, f.AdminToken)

	older, _ := f.createWithReadme("team/app")
	f.Nodes[0].DeleteRepository("team/app")
	f.Nodes[0].CreateRepository("team/app")
	dropsResponse.Store(true)
	require.Equal(t, http.StatusBadGateway, proxied.Send("DELETE", "/v1/repos/team/app?purge=true", nil).StatusCode)
	require.EqualValues(t, 1, requestCount.Load())
	require.Contains(t, string(f.requireStatus(200, f.AdminToken, "POST", "/v1/repos/team/app/restore", struct{}{})), older.ID)

	dropsResponse.Store(true)
	require.Equal(t, http.StatusBadGateway, proxied.Send("PUT", "/v1/repos/team/app/refs/heads/topic", `{"target": "main"}`).StatusCode)
	require.EqualValues(t, 2, requestCount.Load())
	require.Contains(t, string(f.requireStatus(200, f.AdminToken, "GET", "/v1/repos/team/app/refs", nil)), "refs/heads/topic")
}

func TestShippedNginx_sendsAPutOrDeleteToAnotherNodeAfterARefusedConnection(t *testing.T) {
	var requestCount atomic.Int32
	node := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		requestCount.Add(1)
		body, _ := io.ReadAll(request.Body) // A truncated body fails the assertion below.
		_, _ = fmt.Fprint(writer, request.Method, request.RequestURI, len(body))
	}))
	defer node.Close()
	// A file that is no socket refuses connections. Unlike a closed port, no other test can bind it.
	targets := []string{"unix:/dev/null", "unix:/dev/null", node.Listener.Addr().String()}
	for method, bodyBytes := range map[string]int{"PUT": 4096, "DELETE": 0} {
		proxied := testcluster.NewClient(t, "http://"+testcluster.StartShippedProxy(t, "nginx", "", targets...).Address, "token")
		requestCount.Store(0)
		for range targets {
			response := proxied.Send(method, "/a%2Fb?c=d", strings.Repeat("x", bodyBytes))
			require.Equal(t, fmt.Sprint(method, "/a%2Fb?c=d", bodyBytes), string(response.Body))
		}
		require.EqualValues(t, len(targets), requestCount.Load())
	}
}
