package proxy

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/api"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/proxy/tunnel/tunneltest"
)

// abort is a status code of a script that aborts the stream.
const abort = 0

// startProxy returns the URL of a proxy for node.
func startProxy(t *testing.T, node tunneltest.Node) string {
	_, url := startInspectableProxy(t, node)
	return url
}

func startInspectableProxy(t *testing.T, node tunneltest.Node) (_ *proxy, url string) {
	p, err := newProxy(t.Context(), Config{
		URLs: []string{node.Start(t).String()}, StateDirectory: t.TempDir(), MaxSpoolBytes: 1 << 30, RetryTimeout: time.Minute,
		CacheDirectory: t.TempDir(), CacheBytes: 1 << 20,
	})
	require.NoError(t, err)
	t.Cleanup(p.pool.stop)
	listener, err := httpserver.Listen("127.0.0.1:0")
	require.NoError(t, err)
	served := make(chan struct{})
	t.Cleanup(func() { <-served })
	go func() { p.serveClients(listener); close(served) }()
	return p, "http://" + listener.Addr().String()
}

func sendPost(t *testing.T, url, body string) (statusCode int, responseBody string) {
	request := httptest.NewRequest(http.MethodPost, url, strings.NewReader(body))
	request.RequestURI, request.Close = "", true
	request.Header.Set("Authorization", "Bearer token")
	response, err := http.DefaultClient.Do(request)
	if !assert.NoError(t, err) {
		return 0, ""
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	assert.NoError(t, err)
	return response.StatusCode, string(data)
}

// runScript posts body to a node that answers with statusCodes in turn. It returns what describe says of each transmission.
func runScript(t *testing.T, path, body string, statusCodes []int, describe func(*tunnel.Exchange, *http.Request) string) (int, string, []string) {
	transmissions := make(chan string, len(statusCodes)+1)
	url := startProxy(t, func(exchange *tunnel.Exchange, request *http.Request) {
		index := len(transmissions)
		if transmissions <- describe(exchange, request); index >= len(statusCodes) || statusCodes[index] == abort {
			panic(http.ErrAbortHandler)
		}
		if exchange.WriteHeader(statusCodes[index]); exchange.Head.ResolvesAttempt && statusCodes[index] == http.StatusOK {
			_, _ = io.WriteString(exchange, "ok refs/heads/topic") // The client compares the result.
		}
	})
	statusCode, response := sendPost(t, url+path, body)
	var described []string
	for len(transmissions) > 0 {
		described = append(described, <-transmissions)
	}
	return statusCode, response, described
}

func TestForwardPush_resendsOnlyWhatCannotBeApplied(t *testing.T) {
	push := pktline.AppendFlush(pktline.AppendLine(nil, strings.Repeat("1", 40), " ", strings.Repeat("0", 40), " refs/heads/topic\x00report-status"))
	for _, test := range []struct {
		script             []int
		expected           string
		expectedStatusCode int
	}{
		{[]int{429, 503, 200}, "push push push", 200},
		{[]int{abort, 204, 200}, "push resolve push", 200},
		{[]int{504, 503, abort, 200}, "push resolve resolve resolve", 200},
		{[]int{abort, 204, 504, 200}, "push resolve push resolve", 200},
		{[]int{abort, 204, 403}, "push resolve push", 403},
		{[]int{abort, 404}, "push resolve", 504},
		{[]int{500, 204}, "push resolve", 500},
		{[]int{500, 200}, "push resolve", 200},
	} {
		t.Run(fmt.Sprint(test.script), func(t *testing.T) {
			t.Parallel()
			var mutex sync.Mutex
			var last model.Attempt
			statusCode, report, transmissions := runScript(t, "/a/b.git/git-receive-pack", string(push), test.script, func(exchange *tunnel.Exchange, request *http.Request) string {
				mutex.Lock()
				defer mutex.Unlock()
				if exchange.Head.ResolvesAttempt {
					assert.Equal(t, last, *exchange.Head.Attempt)
					body, _ := io.ReadAll(request.Body) // A failure leaves a part.
					assert.Equal(t, push, body)
					return "resolve"
				}
				for range 2 {
					last, _ = exchange.StartAttempt(request.Context(), 1) // A resolution compares the result.
				}
				return "push"
			})
			require.Equal(t, test.expected, strings.Join(transmissions, " "))
			require.Equal(t, test.expectedStatusCode, statusCode)
			require.Equal(t, statusCode == 200 && strings.HasSuffix(test.expected, "resolve"), strings.Contains(report, "ok refs/heads/topic"))
		})
	}
}

func TestForwardWrite_reportsNoFailureAfterAnInterruption(t *testing.T) {
	for _, test := range []struct {
		path               string
		script             []int
		expectedStatusCode int
	}{
		{"/v1/repos", []int{429, 409}, 409},
		{"/v1/repos", []int{abort, 503, 201}, 201},
		{"/v1/repos", []int{abort, 409}, 504},
		{"/v1/repos", []int{504, 404}, 504},
		{"/v1/backup/import", []int{503, abort}, 504},
	} {
		t.Run(fmt.Sprint(test.script), func(t *testing.T) {
			t.Parallel()
			statusCode, _, keys := runScript(t, test.path, "{}", test.script, func(_ *tunnel.Exchange, request *http.Request) string {
				return request.Header.Get(api.IdempotencyKeyHeader)
			})
			require.Equal(t, test.expectedStatusCode, statusCode)
			require.Len(t, keys, len(test.script))
			require.Equal(t, keys[0], keys[len(keys)-1])
			require.Equal(t, test.path == "/v1/repos", keys[0] != "")
		})
	}
}

func TestProxy_servesMoreLargeTransfersThanItHasSlots(t *testing.T) {
	body := strings.Repeat("0123456789", tunnel.MediumResponseBytes/4)
	url := startProxy(t, func(exchange *tunnel.Exchange, request *http.Request) {
		received, _ := io.ReadAll(request.Body) // The client compares the result.
		_, _ = exchange.Write(received)
	})
	var clients sync.WaitGroup
	defer clients.Wait()
	for range 2 * maxTransferCount {
		clients.Go(func() {
			_, response := sendPost(t, url+"/a/b.git/git-upload-pack", body)
			assert.True(t, response == body)
		})
	}
}

func TestProxy_sendsALargeRequestWhileClonesHoldEverySlot(t *testing.T) {
	p, url := startInspectableProxy(t, func(_ *tunnel.Exchange, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // Only the completion matters.
	})
	require.True(t, p.transferSlots.TryAcquire(maxTransferCount))
	statusCode, _ := sendPost(t, url+"/a/b.git/git-receive-pack", strings.Repeat("x", 2*tunnel.MaxDataBytes))
	require.Equal(t, http.StatusOK, statusCode)
}

func TestProxy_keepsTheSlotOfAnInterruptedResponse(t *testing.T) {
	var started atomic.Pointer[proxy]
	var transmissionCount atomic.Int32
	body := strings.Repeat("x", 2*tunnel.MediumResponseBytes)
	p, url := startInspectableProxy(t, func(exchange *tunnel.Exchange, _ *http.Request) {
		if transmissionCount.Add(1) == 2 {
			assert.False(t, started.Load().transferSlots.TryAcquire(maxTransferCount), "the repetition has lost its slot")
		}
		if _, _ = io.WriteString(exchange, body); transmissionCount.Load() == 1 { // The client compares the result.
			panic(http.ErrAbortHandler)
		}
	})
	started.Store(p)
	_, response := sendPost(t, url+"/a/b.git/git-upload-pack", "request")
	require.True(t, response == body)
	require.True(t, p.transferSlots.TryAcquire(maxTransferCount))
}

func TestCall_waitToRetry_restartsTheTimeoutOfALargeTransfer(t *testing.T) {
	p, _ := startInspectableProxy(t, nil)
	for _, hasSlot := range []bool{false, true} {
		c := &call{proxy: p, ctx: t.Context(), hasTransferSlot: hasSlot}
		require.True(t, c.waitToRetry(overloaded))
		c.retryDeadline = time.Now().Add(-time.Second)
		require.Equal(t, hasSlot, c.waitToRetry(interrupted))
	}
}

func TestServeREST_routesACreationToTheOwnerOfItsResult(t *testing.T) {
	for _, test := range []struct{ path, body, expectedName string }{
		{"/v1/repos/team/base/forks", `{"name": "team/fork"}`, "team/fork"},
		{"/v1/repos", `{"name": "team/new"}`, "team/new"},
		{"/v1/repos/team/base/forks", `{"name": 1`, "team/base"},
		{"/v1/repos/team/base/commits", `{"name": "team/fork"}`, "team/base"},
	} {
		_, _, shards := runScript(t, test.path, test.body, []int{http.StatusOK}, func(exchange *tunnel.Exchange, _ *http.Request) string {
			return fmt.Sprint(exchange.Head.Shard)
		})
		require.Equal(t, []string{fmt.Sprint(model.FindShard(test.expectedName, tunneltest.ShardCount))}, shards, "POST %s with %s", test.path, test.body)
	}
}
