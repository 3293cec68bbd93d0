package deployment

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"gitfleet/bench/gitclient"
	"gitfleet/internal/node/localcluster"
	"gitfleet/internal/support/wait"
)

// Proxies are processes of `gitfleet proxy` on this machine. Each stands for one host of agents.
type Proxies struct {
	// Deployment has a Node for each proxy.
	Deployment
	exits []chan struct{}
}

// ProxyConfig configures StartProxies.
type ProxyConfig struct {
	// Program is the path of a gitfleet binary.
	Program          string
	Count, FirstPort int
	CertificateFile  string
	HasPackCache     bool
	// Timeout is that of gitclient.Endpoint.
	Timeout time.Duration
}

// StartProxies starts proxies of d on the CPUs of this process, and waits until each has reached a node.
func (d *Deployment) StartProxies(ctx context.Context, config ProxyConfig) (_ *Proxies, err error) {
	p := new(Proxies)
	defer func() {
		if err != nil {
			p.Stop()
		}
	}()
	const seedCount = 3
	for index := range config.Count {
		var seeds []string
		for offset := range min(seedCount, len(d.Nodes)) {
			seeds = append(seeds, d.Nodes[(index*seedCount+offset)%len(d.Nodes)].URL)
		}
		address := net.JoinHostPort("127.0.0.1", strconv.Itoa(config.FirstPort+index))
		command := exec.Command(config.Program, "proxy", "--listen="+address, "--url="+strings.Join(seeds, ","), "--ca-file="+config.CertificateFile, "--log-level=error")
		if config.HasPackCache {
			command.Args = append(command.Args, "--cache-dir="+os.TempDir()) // Its files are unlinked.
		}
		command.Stderr, command.Env = os.Stderr, append(os.Environ(), "GOMAXPROCS=2")
		exited := make(chan struct{})
		if err := localcluster.StartChild(command, func(error) { close(exited) }); err != nil {
			return nil, err
		}
		p.Nodes, p.exits = append(p.Nodes, &Node{ID: fmt.Sprint("proxy-", index+1), URL: "http://" + address, PID: command.Process.Pid}), append(p.exits, exited)
	}
	if err := p.Resolve(config.Timeout, nil); err != nil {
		return nil, err
	}
	for _, proxy := range p.Nodes {
		for backoff := (wait.Backoff{Initial: pollInterval, Max: time.Second, Budget: stopTimeout}); ; {
			if _, err = (gitclient.API{Endpoint: proxy.Endpoint}).Call(http.MethodGet, "/readyz", nil); err == nil {
				break
			}
			if !backoff.Wait(ctx) {
				return nil, fmt.Errorf("start %s: %w", proxy.ID, err)
			}
		}
	}
	return p, nil
}

// FindProxy returns the proxy of the agent that uses repository.
func (p *Proxies) FindProxy(repository string) *Node {
	return p.Nodes[xxhash.Sum64String(repository)%uint64(len(p.Nodes))]
}

// Stop kills the proxies and waits for them.
func (p *Proxies) Stop() {
	for index, proxy := range p.Nodes {
		select {
		case <-p.exits[index]:
		default:
			_ = syscall.Kill(proxy.PID, syscall.SIGKILL) // It fails only if the process has just exited.
			<-p.exits[index]
		}
	}
}
