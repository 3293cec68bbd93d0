package faults

import (
	"context"
	"flag"
	"io"
	"net"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"gitfleet/test/faults/checker"
	"gitfleet/test/faults/history"
)

var hostProxyCount = flag.Int("proxies", 0, "number of `gitfleet proxy` processes that carry the load of any test")

// conflictingRepetitionPattern matches an interrupted REST commit whose repetition has lost a race. Its outcome is unknown by design.
var conflictingRepetitionPattern = regexp.MustCompile(`"outcome_unknown","message":"gitfleet proxy: [^"]*also later: HTTP 409: `)

// tunnelRelay is a TCP load balancer for the first proxy, which therefore has no direct route.
type tunnelRelay struct {
	// isSilent discards the responses of nodes.
	isSilent atomic.Bool
}

// startHostProxies returns after each has connected.
func (h *harness) startHostProxies(count int) {
	for index := range count {
		urls, flags := h.cluster.ListURLs(), []string{"--cache-dir=" + h.t.TempDir()}
		if index == 0 {
			urls, flags = []string{h.tunnels.start(h.t, urls)}, []string{"--direct=false"}
		}
		h.hostProxies = append(h.hostProxies, h.cluster.StartProxy(h.t, urls, flags...))
		h.hostProxies[index].WaitUntilReady()
	}
}

// start returns the URL of the relay. It selects urls in turn, without a health check.
func (r *tunnelRelay) start(t *testing.T, urls []string) string {
	listener := listenOnLoopback(t)
	go func() {
		for index := 0; ; index++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", strings.TrimPrefix(urls[index%len(urls)], "http://"))
			if err != nil {
				client.Close()
				continue
			}
			context.AfterFunc(t.Context(), func() { client.Close(); server.Close() })
			go func() { _, _ = io.Copy(server, client); server.Close() }() // Every outcome ends the connection.
			go r.copyResponses(client, server)
		}
	}()
	return "http://" + listener.Addr().String()
}

func (r *tunnelRelay) copyResponses(client, server net.Conn) {
	for buffer := make([]byte, 64<<10); ; {
		count, err := server.Read(buffer)
		if r.isSilent.Load() {
			_, _ = io.Copy(io.Discard, server) // The proxy has to notice the silence.
			return
		}
		if _, writeErr := client.Write(buffer[:count]); err != nil || writeErr != nil {
			client.Close()
			return
		}
	}
}

// silenceTunnels lets the cluster apply writes of which the proxy hears nothing.
func (h *harness) silenceTunnels() {
	h.tunnels.isSilent.Store(true)
	h.runLoadFor(time.Second, 2*time.Second)
	h.tunnels.isSilent.Store(false)
	h.runLoadFor(4*time.Second, 4*time.Second)
}

func (h *harness) killProxies() {
	for range 4 {
		proxy := pickElement(h, h.hostProxies)
		proxy.Kill()
		proxy.Start()
		h.runLoadFor(0, time.Second)
	}
}

// pauseProxy also replaces an owner meanwhile, so the proxy resumes with stale routes and requests.
func (h *harness) pauseProxy() {
	proxy := pickElement(h, h.hostProxies)
	proxy.Pause()
	h.killOwner()
	proxy.Resume()
}

func TestProxies_hideTheLossOfANode(t *testing.T) {
	h := startHarnessWithProxies(t, *seed, max(*hostProxyCount, 2))
	h.runLoadFor(2*time.Second, 2*time.Second)
	h.waitUntilHealthy()
	for _, name := range []string{"kill-owner", "pause-owner", "isolate-owner"} {
		h.injectFault(name)
	}
	h.silenceTunnels()
	// A push to a repository that is deleted meanwhile cannot be resolved, and the workload drops some reports itself.
	permanent, checkedCount := h.load.ListPermanentNames(), 0
	for _, operation := range h.load.ListOperations() {
		isProxied := slices.Contains(h.listURLs(), operation.URL)
		isCheckedPush := operation.Kind == history.Push && (!operation.IsRESTCommit || !conflictingRepetitionPattern.MatchString(operation.Error))
		if isProxied && (operation.Kind == history.Read || isCheckedPush && slices.Contains(permanent, operation.Name)) {
			assert.NotContains(t, []history.Outcome{history.Failed, history.Unknown}, operation.Outcome, "%s", operation)
			checkedCount++
		}
	}
	h.logf("checked the success of %d operations", checkedCount)
	require.NotZero(t, checkedCount)

	h.killProxies()
	h.pauseProxy()
	if violations := h.checkHistory(); len(violations) > 0 {
		t.Error(checker.SummarizeViolations(violations))
	}
}
