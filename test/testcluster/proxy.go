package testcluster

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"gitfleet/internal/node/localcluster"
)

// Proxy is a process of `gitfleet proxy`, and an admin client of it. It is controlled like a node.
type Proxy struct{ *Node }

// ListURLs returns the URL of each node.
func (c *Cluster) ListURLs() (urls []string) {
	for _, node := range c.Nodes {
		urls = append(urls, node.URL)
	}
	return urls
}

// StartProxy starts a proxy for urls, and waits until it listens. Its state directory is DataDirectory.
// When t ends it is killed, and a crash fails t.
func (c *Cluster) StartProxy(t testing.TB, urls []string, flags ...string) *Proxy {
	t.Helper()
	address, directory := fmt.Sprint("127.0.0.1:", ReservePorts(t)), t.TempDir()
	process := &localcluster.Node{ID: "proxy", URL: "http://" + address, DataDirectory: filepath.Join(directory, "state"), LogPath: filepath.Join(directory, "log")}
	process.Command = append([]string{
		GetExecutable(t), "proxy", "--listen=" + address, "--url=" + strings.Join(urls, ","), "--state-dir=" + process.DataDirectory, "--retry-timeout=" + Timeout.String(),
	}, flags...)
	p := &Proxy{&Node{Node: process, Client: NewClient(t, process.URL, c.AdminToken)}}
	t.Cleanup(func() {
		p.Kill()
		log, _ := os.ReadFile(p.LogPath) // A proxy that never started has no log.
		if crash := crashPattern.Find(log); crash != nil {
			t.Errorf("the proxy crashed:\n%s", crash)
		}
		if t.Failed() {
			t.Logf("end of the log of the proxy:\n%s", p.ReadLogTail())
		}
	})
	p.Start()
	return p
}

// Start runs the proxy's Command, and waits until it listens.
func (p *Proxy) Start() {
	p.t.Helper()
	p.Node.Start()
	WaitUntil(p.t, func() error { return p.TryCall(http.MethodGet, "/healthz", nil, nil) })
}
