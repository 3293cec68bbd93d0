package product

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/gateway/statuspage"
	"gitfleet/internal/support/wait"
	"gitfleet/test/testcluster"
)

// startPageServer returns the URL of handler. It stops after a browser that starts later.
func startPageServer(t *testing.T, handler http.Handler) string {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	t.Cleanup(server.CloseClientConnections)
	return server.URL
}

// The proxy adds a path prefix, and never answers for the repository team/slow.
func TestStatusPage_browsesRepositoriesBehindProxy(t *testing.T) {
	f, mux := startFixture(t), http.NewServeMux()
	var isFailing atomic.Bool
	prefixProxy := http.StripPrefix("/git", f.newProxy())
	mux.HandleFunc("/git/", func(writer http.ResponseWriter, request *http.Request) {
		if isFailing.Load() {
			http.Error(writer, "<html>Bad Gateway</html>", http.StatusBadGateway)
			return
		}
		prefixProxy.ServeHTTP(writer, request)
	})
	for _, pattern := range []string{"/git/v1/repos/team/slow", "/git/v1/repos/team/slow/"} {
		mux.HandleFunc(pattern, func(_ http.ResponseWriter, request *http.Request) { <-request.Context().Done() })
	}
	pageURL, b := startPageServer(t, mux)+"/git/", startBrowser(t)
	const markup = "<b>bold</b>"
	_, tip := f.createWithReadme("team/baseline")
	f.Nodes[0].ForkRepository("team/baseline", "team/parent")
	token := f.Nodes[0].ForkRepository("team/parent", "team/app").Token
	f.createCommit("team/app", newOrphanRequest(markup, "page.html", "<!doctype html>"+markup))
	f.Nodes[0].DeleteRepository("team/baseline")
	f.Nodes[0].CreateRepository("team/baseline")
	for index := 10; index < 40; index++ {
		f.Nodes[0].Call("POST", "/v1/repos", api.CreateRequest{Name: fmt.Sprint("batch/agent", index), Labels: api.Labels{"task": fmt.Sprint(index), "source": fmt.Sprintf("https://git.test/a/%d.git", index)}}, nil)
		request := newCommitRequest("main", tip, fmt.Sprint("<b>file", index), "")
		request.Message += "\nin two lines\n\nBody"
		tip = f.createCommit("team/app", request)
		f.Nodes[0].Call("PUT", fmt.Sprint("/v1/repos/team/app/refs/refs/heads/topic", index), api.RefRequest{Target: tip}, nil)
	}

	b.runActions(chromedp.Navigate(pageURL))
	for text, expected := range map[string]string{token: "requires a monitor token or the admin token", "gf1\u2019s": "U+2019"} {
		b.submitText("#token", text)
		b.waitForText("#error", expected)
		require.NotContains(t, b.readText("body"), "Sign out")
	}
	b.saveScreenshot("sign-in")
	b.submitText("#token", " \u201c"+f.AdminToken+"\u201d,")
	b.waitForText("#health", "Healthy")

	b.clickLink("header", "Repositories")
	b.waitForText("#repository-list", "batch/agent10")
	b.saveScreenshot("list")
	b.clickLink("#repository-list", "Next")
	b.waitForText("#repository-list", "team/parent")
	b.submitText("#search", "task=17")
	b.waitForText("#repository-list tr:last-child", "batch/agent17")
	b.submitText("#search", "source=https://git.test/a/18.git")
	b.waitForText("#repository-list tr:last-child", "batch/agent18")
	b.submitText("#search", "batch/agent19.git")
	b.waitForText("#repository-list tr:last-child", "batch/agent19")
	b.submitText("#search", "batch/agent2")
	b.waitForText("#repository-list tr:last-child", "batch/agent29")
	b.submitText("#search", "https://git:password@git.test/team/app.git")
	b.waitForText("#repository-list tr:last-child", "team/app")
	require.NotContains(t, b.evaluateText("location.hash"), "password")

	b.clickLink("#repository-list", "team/app")
	b.waitForText("#details", fmt.Sprint(f.Nodes[0].GetPlacement("team/app").Shard, ", led by n"))
	b.waitForText("#refs", "refs/heads/"+markup)
	b.waitForText("#ancestry", "team/parent\nteam/baseline (deleted)")
	b.waitForText("#commits", "Change <b>file39 in two lines")
	require.Equal(t, "null", b.evaluateText(`document.querySelector("b")`))
	b.saveScreenshot("repository")

	// A new commit changes the row of the focused link, and moves the selected row down.
	b.evaluateText(`[document.querySelectorAll("#refs a")[1].focus(), getSelection().selectAllChildren(document.querySelector("#commits code"))]`)
	newTip := f.createCommit("team/app", newCommitRequest("main", tip, "newest", ""))
	b.waitForText("#commits", "Change newest")
	b.waitForText("#refs", newTip[:12])
	require.Equal(t, "refs/heads/main,"+tip[:12], b.evaluateText("[document.activeElement.textContent, getSelection()]"))

	b.clickLink("#refs", "Next")
	b.waitForText("#refs", "topic37")
	b.clickLink("#commits", "Next")
	b.waitForText("#commits", "file11")
	require.Contains(t, b.readText("#refs"), "topic37")
	b.clickLink("#refs", "Previous")
	b.clickLink("#refs", "refs/heads/"+markup)
	b.waitForText("#commits", "Change page.html")
	f.createCommit("team/app", newOrphanRequest("x\u202eniam", "reversed", ""))
	b.submitText("#ref-prefix", "x")
	b.waitForText("#refs", "refs/heads/x<U+202E>niam")
	b.submitText("#ref-prefix", "topic39")
	b.waitForText("#refs", "refs/heads/topic39")

	b.evaluateText(`location.hash = "team/slow"`)
	b.waitForText("#repository-name", "team/slow")
	require.NotRegexp(t, "topic39|page.html|team/parent|led by", b.readText("#repository"))
	b.evaluateText(`location.hash = "team/parent"`)
	b.waitForText("#details", "led by")
	isFailing.Store(true)
	b.waitForText("#details", "Not updated since")
	b.waitForText("#details .stale", "led by")
	f.Nodes[0].DeleteRepository("team/parent")
	isFailing.Store(false)
	b.waitForText("#details .alert.bad", "team/parent")
	require.NotContains(t, b.readText("#details"), "led by")

	// Navigation cannot carry a Bearer header, so a proxy adds it, as a platform's would.
	target, err := url.Parse(f.Nodes[0].URL)
	require.NoError(t, err)
	proxy := httptest.NewServer(&httputil.ReverseProxy{Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(target)
		request.Out.Header.Set("Authorization", "Bearer "+token)
	}})
	defer proxy.Close()
	b.runActions(chromedp.Navigate(proxy.URL + "/v1/repos/team/app/raw?path=page.html&ref=" + url.QueryEscape(markup)))
	require.Equal(t, "<!doctype html>"+markup, b.evaluateText("document.body.innerText"))
}

func TestStatusPage_showsFailuresDirectlyAndBehindNginx(t *testing.T) {
	f, b := startFixture(t), startBrowser(t)
	f.createWithReadme("team/app")
	survivor := f.Nodes[1]
	const advertisementPath = "/team/app.git/info/refs?service=git-upload-pack"
	b.runActions(chromedp.Navigate(f.Nodes[0].URL))
	b.submitText("#token", f.AdminToken)
	testcluster.WaitUntil(t, func() error {
		err := survivor.TryCall("GET", advertisementPath, nil, nil)
		return errors.Join(err, b.checkText("#rate-chart", "advertise"), b.checkText("#latency-chart", "advertise"), b.checkText("#hot", "team/app"),
			b.checkText("#traffic", "On 3 of 3 nodes"), b.checkText("#traffic", "\n0%"), b.checkText("#recovery", "The placement is balanced"))
	})
	b.saveScreenshot("healthy")

	f.Nodes[0].Kill()
	b.waitForText("#error", "Node n0, which serves this page at "+getAddress(f.Nodes[0])+", is unreachable")
	require.Contains(t, b.readText("#nodes"), "n0\tunreachable")
	require.NotRegexp(t, "live|Healthy|balanced|3 / 3", b.readText("body"))
	require.Contains(t, b.evaluateText(`[...document.querySelectorAll("#error a")]`), survivor.URL+"/status/")
	b.saveScreenshot("unreachable")

	proxy := testcluster.StartShippedProxy(t, "nginx", "", getAddress(f.Nodes[0]), getAddress(f.Nodes[1]), getAddress(f.Nodes[2]))
	b.runActions(chromedp.Navigate("http://" + proxy.Address))
	b.submitText("#token", f.AdminToken)
	b.waitForText("#summary", "2 / 3")
	b.waitForText("#shards", "n0 unreachable n1 current n2 current")
	require.NotContains(t, b.readText("#recovery"), "balanced")
	b.saveScreenshot("degraded")

	f.Nodes[2].Kill()
	var requests sync.WaitGroup
	var failure atomic.Pointer[testcluster.Response]
	ctx, stopRequests := context.WithCancel(t.Context())
	defer requests.Wait()
	defer survivor.Kill()
	defer stopRequests()
	requests.Go(func() {
		for wait.Sleep(ctx, 500*time.Millisecond) {
			requests.Go(func() {
				response, _ := survivor.TrySend("GET", advertisementPath, nil, nil) // It fails only after the test.
				failure.CompareAndSwap(nil, response)
			})
		}
	})
	b.waitForText("#health", "Shards unavailable")
	b.waitForText("#shards", "n0 unreachable n1 reachable n2 unreachable")
	b.waitForText("#traffic", "100%")
	require.NotRegexp(t, "balanced|n1 unreachable", b.readText("body"))
	b.saveScreenshot("outage")
	require.Eventually(t, func() bool { return failure.Load() != nil }, testcluster.Timeout, time.Millisecond)
	require.NotRegexp(t, `(node|peer|relay)s?[ =]\[?\d{6}`, failure.Load().Error()+survivor.ReadLogTail())

	survivor.Kill()
	b.waitForText("#error", "a proxy answered with HTTP 502")
	require.NotContains(t, b.readText("#nodes"), "live")
}

// newLargeClusterHandler serves the page for 1,000 nodes, each of which serves 10 pushes and fails one every second.
// Node n999 is down, and n0 restarts before each poll.
func newLargeClusterHandler() http.Handler {
	cluster := api.Cluster{ShardCount: 16_000, PlacementLeader: "n1", UnhealthyShards: []api.UnhealthyShard{}}
	for index := range 1000 {
		cluster.Nodes = append(cluster.Nodes, api.Node{ID: fmt.Sprint("n", index), State: api.NodeLive})
	}
	cluster.Nodes[999].State = api.NodeDown
	var pollCount atomic.Uint64
	hasRates := make(chan struct{})
	mux := http.NewServeMux()
	mux.Handle("/status/", http.StripPrefix("/status", statuspage.NewHandler()))
	mux.HandleFunc("/v1/cluster", func(writer http.ResponseWriter, request *http.Request) {
		select {
		case <-hasRates: // The page polls more slowly once it knows the cluster's size.
			_ = json.NewEncoder(writer).Encode(cluster) // The browser is gone if this fails.
		case <-request.Context().Done():
		}
	})
	mux.HandleFunc("/v1/cluster/traffic", func(writer http.ResponseWriter, _ *http.Request) {
		seconds := pollCount.Add(1)
		if seconds == 3 {
			close(hasRates)
		}
		traffic := api.Traffic{ServedBy: "n1", LatencyBounds: []float64{0.1}, HotRepos: []api.HotRepository{}}
		operations := map[string]api.OperationTraffic{"push": {RequestCount: 10 * seconds, ErrorCount: seconds, LatencyCounts: []uint64{10 * seconds}}}
		for _, node := range cluster.Nodes[:999] {
			traffic.Nodes = append(traffic.Nodes, api.NodeTraffic{ID: node.ID, UptimeSeconds: float64(seconds), Operations: operations})
		}
		traffic.Nodes[0].UptimeSeconds = 1 / float64(seconds)
		_ = json.NewEncoder(writer).Encode(traffic) // The browser is gone if this fails.
	})
	return mux
}

func TestStatusPage_summarizes1000Nodes(t *testing.T) {
	t.Parallel()
	serverURL, b := startPageServer(t, newLargeClusterHandler()), startBrowser(t)
	b.runActions(chromedp.Navigate(serverURL + "/status/"))
	b.submitText("#token", "token")
	b.waitForText("#summary", "999 / 1,000")
	b.waitForText("#nodes tr:nth-child(2)", "n999\tdown")
	for expected := range strings.SplitSeq("9,980|10%|0–100 ms", "|") {
		b.waitForText("#traffic", expected)
	}
	b.saveScreenshot("large")
}
