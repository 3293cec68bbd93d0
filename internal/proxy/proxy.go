// Package proxy is `gitfleet proxy`, which runs on a host of agents. It serves a cluster's Git and REST paths over
// plain HTTP, and sends each request through a tunnel to the owner of its repository.
//
// It has no credentials and no authority: the cluster authorizes every request and supplies every ref. It repeats a
// request that fails because of a node, but a write only if it cannot be applied twice. See journal/design/proxy.md.
package proxy

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"gitfleet/api"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/gateway/smarthttp"
)

const (
	// MemoryLimitBytes is the soft limit of the Go runtime, which leaves 50 MB of 128 for the mapped binary.
	MemoryLimitBytes = 64 << 20
	// GarbageCollectionPercent lets a live heap of a few megabytes use more of that.
	GarbageCollectionPercent = 400
	maxClientConnections     = 512
	// reservedConnectionCount of them are never taken by feeds.
	reservedConnectionCount = 32
	maxTransferCount        = 32
	stallTimeout            = time.Minute
	idleTimeout             = 16 * time.Minute
	shutdownTimeout         = time.Minute
	// queueTimeout outlasts a failover, during which every connection may wait.
	queueTimeout = 10 * time.Second
	// retryRate is the budget of all requests together, in retries a second.
	retryRate = 500
)

// Config configures a proxy.
type Config struct {
	ListenAddress string
	// URLs are those of nodes or of load balancers.
	URLs []string
	// CAFile replaces the system's certificate authorities, unless it is empty.
	CAFile string
	// IsDirect allows connections to nodes that URLs does not list.
	IsDirect bool
	// StateDirectory keeps the pinned cluster across restarts, and holds spooled bodies. If it is empty,
	// the pin lasts as long as the process, and bodies go to os.TempDir.
	StateDirectory string
	// MaxSpoolBytes limits the files of all bodies together.
	MaxSpoolBytes int64
	// CacheDirectory, unless it is empty, holds up to CacheBytes of the packs that clones share.
	CacheDirectory string
	CacheBytes     int64
	// RetryTimeout is for how long a request is repeated after its first failure, or the last interruption of a large transfer.
	RetryTimeout time.Duration
}

type proxy struct {
	config       Config
	pool         *pool
	spools       *spoolBudget
	capabilities *capabilityCache
	// packs is nil without Config.CacheDirectory.
	packs   *packCache
	pushLog *pushLog
	retries *rate.Limiter
	// transferSlots limits the large responses in transit, each of which can fill the window of its stream.
	// streamingSlots limits those of them that advance at the pace of their clients. The others are spooled to their end.
	// uploadSlots limits the large requests, which must not wait for clones.
	transferSlots, streamingSlots, uploadSlots *semaphore.Weighted
	// mediumSlots limits the responses within their tunnel.MediumResponseBytes.
	mediumSlots                   *semaphore.Weighted
	feedSlots, uncountedFeedSlots *semaphore.Weighted
	metrics                       *metrics
	// stopping ends the feeds, which would delay a shutdown.
	stopping context.Context
}

// Run serves until ctx ends, and then finishes the running requests.
func Run(ctx context.Context, config Config) error {
	p, err := newProxy(ctx, config)
	if err != nil {
		return err
	}
	defer p.pool.stop()
	listener, err := httpserver.Listen(config.ListenAddress)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	slog.Info("proxy started", "url", "http://"+listener.Addr().String(), "cluster_urls", config.URLs)
	p.serveClients(listener)
	return nil
}

// newProxy starts to connect. The caller stops the pool of the result.
func newProxy(stopping context.Context, config Config) (*proxy, error) {
	seeds, roots, err := config.parse()
	if err != nil {
		return nil, err
	}
	pinned, err := openPin(config.StateDirectory)
	if err != nil {
		return nil, err
	}
	packs, err := openPackCache(config.CacheDirectory, config.CacheBytes)
	if err != nil {
		return nil, err
	}
	p := &proxy{
		config: config, pool: startPool(seeds, roots, config.IsDirect, pinned), spools: newSpoolBudget(config.StateDirectory, config.MaxSpoolBytes),
		capabilities: newCapabilityCache(), packs: packs, pushLog: newPushLog(), retries: rate.NewLimiter(retryRate, 2*retryRate), stopping: stopping,
		transferSlots: semaphore.NewWeighted(maxTransferCount), streamingSlots: semaphore.NewWeighted(maxTransferCount / 2),
		uploadSlots: semaphore.NewWeighted(maxTransferCount), mediumSlots: semaphore.NewWeighted(maxTransferCount),
		feedSlots: semaphore.NewWeighted(maxClientConnections - reservedConnectionCount), uncountedFeedSlots: semaphore.NewWeighted(reservedConnectionCount),
	}
	p.metrics = newMetrics(p)
	return p, nil
}

// serveClients returns once p.stopping has ended and the running requests have finished.
func (p *proxy) serveClients(listener net.Listener) {
	server := httpserver.New(httpserver.Config{
		Handler: p, StallTimeout: stallTimeout, IdleTimeout: idleTimeout, MaxConnections: maxClientConnections,
		EvictionResponse: encodeEvictionResponse, EvictionGrace: time.Second, QueueTimeout: queueTimeout,
	})
	go server.Serve(listener)
	if p.packs != nil {
		go p.packs.runExpiry(p.stopping)
	}
	<-p.stopping.Done()
	ctx, cancel := context.WithTimeout(context.Background(), shutdownTimeout)
	defer cancel()
	if err := server.Shutdown(ctx); err != nil {
		slog.Warn("aborted running requests", "timeout", shutdownTimeout)
	}
}

func (c *Config) parse() (seeds []*url.URL, roots *x509.CertPool, err error) {
	for _, text := range c.URLs {
		seed, err := url.Parse(strings.TrimRight(strings.TrimSpace(text), "/"))
		if err != nil || seed.Scheme != "http" && seed.Scheme != "https" || seed.Hostname() == "" || seed.User != nil || seed.RawQuery != "" {
			return nil, nil, fmt.Errorf("element %d of --url is invalid: expected http[s]://HOST[:PORT][/PATH], without credentials", len(seeds)+1)
		}
		seeds = append(seeds, seed)
	}
	switch {
	case len(seeds) == 0:
		return nil, nil, errors.New("--url is required: the URLs of a few nodes, or of a load balancer")
	case c.RetryTimeout < 0:
		return nil, nil, fmt.Errorf("--retry-timeout is %v: expected 0s or more", c.RetryTimeout)
	case c.CAFile == "":
		return seeds, nil, nil
	}
	certificates, err := os.ReadFile(c.CAFile)
	if err != nil {
		return nil, nil, fmt.Errorf("--ca-file: %w", err)
	}
	if roots = x509.NewCertPool(); !roots.AppendCertsFromPEM(certificates) {
		return nil, nil, fmt.Errorf("--ca-file %q contains no PEM certificate", c.CAFile)
	}
	return seeds, roots, nil
}

// ServeHTTP implements http.Handler.
func (p *proxy) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	switch request.URL.Path {
	case "/healthz":
		_, _ = io.WriteString(writer, "ok\n") // The client is gone if this fails.
	case "/readyz":
		p.serveReadiness(writer, request)
	case "/metrics":
		p.metrics.handler.ServeHTTP(writer, request)
	default:
		if operation, name, isGit := smarthttp.MatchRoute(request.Method, request.URL.Path, request.URL.RawQuery); isGit {
			p.serveGit(writer, request, operation, name)
		} else if name, _, isLFS := api.MatchLFSPath(request.URL.Path); isLFS {
			p.serveLFS(writer, request, name)
		} else {
			p.serveREST(writer, request)
		}
	}
}

func (p *proxy) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	link, err := p.pool.selectLink(request.Context(), "", nil)
	if err == nil && !link.isReady.Load() {
		err = errors.New("no connected node is ready")
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(writer, "ok\n") // The client is gone if this fails.
}
