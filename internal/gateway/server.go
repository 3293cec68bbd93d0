// Package gateway is the HTTP server of a node: Git smart HTTP, the REST API, metrics and
// the status page. It keeps no repository state, so any node serves any request.
//
// The subpackages hold the other work that faces a client: the HTTP server, smart HTTP, the Git service,
// tokens, admission control and the streaming of packs.
package gateway

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"time"

	"gitfleet/api"
	"gitfleet/internal/cluster/router"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/model"
	"gitfleet/internal/proxy/tunnel"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/storage/filestore"
	"gitfleet/internal/support/connlimit"
)

const (
	// stallTimeout ends a connection whose client neither sends nor receives.
	stallTimeout = time.Minute
	// MinIdleTimeout is the smallest Config.IdleTimeout.
	MinIdleTimeout = stallTimeout
)

// Cluster is the node's view of cluster membership.
type Cluster interface {
	IsReady() bool
	IsWithdrawn() bool
	ListRunningNodes() []model.NodeID
	GetStatus(ctx context.Context) (*api.Cluster, error)
	RunOnce(ctx context.Context, idempotency *model.Idempotency, operation func() error) (isReplay bool, err error)
	DrainNode(ctx context.Context, name string) error
	SetMaintenance(ctx context.Context, name string, duration time.Duration) error
	RemoveNode(ctx context.Context, name string) error
	ForceRemoveNode(ctx context.Context, name string) error
	ForceRecover(ctx context.Context, lostNames []string, survivorCount int) error
	DescribeLosses(ctx context.Context) (*api.RecoveryResult, error)
	ListSetAside(ctx context.Context, namePrefix string) []api.SetAsideCopy
	GetClusterID() string
	GetNodeURL(model.NodeID) string
	ListSilentNodes() []model.NodeID
	GetRecoveryID() string
	HasRecovery(id string) bool
	RecreateShard(ctx context.Context, shard model.ShardID, survivorCount int) error
}

// Config configures a Server.
type Config struct {
	Backend   shardapi.Backend
	Authority *auth.Authority
	Extents   *filestore.Store
	Streamer  *packstream.Streamer
	Network   *transport.Network
	// CheckVersionStored, unless it is nil, is versiongate.Gate.CheckVersionStored.
	CheckVersionStored func() error
	Directory          model.Directory
	Cluster            Cluster
	// Router and Chunks serve backups and restores.
	Router *router.Router
	Chunks *chunkcache.Cache
	// TemporaryDirectory holds the bytes that wait for slow clients.
	TemporaryDirectory string
	// WorkerProfiles serves /debug/pprof/ requests that have a worker parameter. It may be nil.
	WorkerProfiles http.HandlerFunc
	// PublicURL is the base of every `remote`. If it is empty, the request's host is used.
	PublicURL string
	// TrustedProxies lists the senders whose X-Forwarded-For names the client in the audit log.
	TrustedProxies []netip.Prefix
	// MaxRepositoryBytes limits the repositories that have no max_bytes.
	MaxRepositoryBytes int64
	// SlowRequestThreshold is the duration from which a successful request is logged.
	SlowRequestThreshold time.Duration
	// IdleTimeout ends a connection on which no further request starts. It is at least MinIdleTimeout.
	IdleTimeout time.Duration
	// TLSCertificateFile and TLSKeyFile are PEM files that enable HTTPS.
	TLSCertificateFile, TLSKeyFile string
}

// Server serves the clients of one node.
type Server struct {
	config    Config
	backend   shardapi.Backend
	authority *auth.Authority
	git       *gitservice.Service
	mux       *http.ServeMux
	http      *httpserver.Server
	tunnels   *tunnel.Server
	// stopping ends when Shutdown starts. Ref feeds would otherwise never finish.
	stopping  context.Context
	stopFeeds context.CancelFunc
	// running ends when Shutdown returns. Until then, audit records wait for an available shard.
	running     context.Context
	stopRunning context.CancelFunc

	isPrewarmingFork atomic.Bool
}

// New returns a server and registers its internal methods on config.Network.
func New(config Config) (*Server, error) {
	config.PublicURL = strings.TrimRight(config.PublicURL, "/")
	s := &Server{config: config, backend: config.Backend, authority: config.Authority}
	s.stopping, s.stopFeeds = context.WithCancel(context.Background())
	s.running, s.stopRunning = context.WithCancel(context.Background())
	tlsConfig, err := newTLSConfig(s.stopping, config.TLSCertificateFile, config.TLSKeyFile)
	if err != nil {
		return nil, err
	}
	s.git = &gitservice.Service{
		Backend: s.backend, Directory: config.Directory, Authority: s.authority, Admission: admission.NewController(config.TemporaryDirectory),
		Extents: config.Extents, Streamer: config.Streamer, GetFault: config.getFault, MaxRepositoryBytes: config.MaxRepositoryBytes,
	}
	s.mux, s.tunnels = s.newMux(), tunnel.NewServer(tunnelNode{s}, stallTimeout)
	s.mux.HandleFunc("GET "+tunnel.Path, s.serveTunnel)
	s.http = httpserver.New(httpserver.Config{
		Handler: s, TLS: tlsConfig, StallTimeout: stallTimeout, IdleTimeout: config.IdleTimeout,
		MaxConnections: connlimit.GetClientLimit(), ConnectionFilter: connectionFilter{s.git.Admission},
		EvictionResponse: selectEvictionResponse, IsDirect: isDirectRequest, EvictionGrace: evictionGrace,
	})
	shardapi.GetRequestCounters.Handle(config.Network.Mux(), s.encodeLocalTraffic)
	return s, nil
}

// Serve accepts the connections of a result of httpserver.Listen until Shutdown.
func (s *Server) Serve(listener net.Listener) {
	go s.tunnels.Serve()
	s.http.Serve(listener)
}

// Shutdown stops accepting connections and waits for running requests. When ctx ends, it aborts them.
func (s *Server) Shutdown(ctx context.Context) error {
	s.stopFeeds()
	s.tunnels.Shutdown()
	defer s.stopRunning()
	return s.http.Shutdown(ctx)
}

// AbortRequests closes the connections of the running requests, whose handlers may never return.
func (s *Server) AbortRequests() { s.http.AbortRequests() }

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkRecoveryID(request.Header); err != nil {
		writeRefusal(writer, request, err)
		return
	}
	if operation, name, ok := smarthttp.MatchRoute(request.Method, request.URL.Path, request.URL.RawQuery); ok {
		s.serveGit(writer, request, operation, name)
		return
	}
	if name, ok := matchUploadArchive(request); ok {
		s.refuseUploadArchive(writer, request, name)
		return
	}
	if name, path, ok := api.MatchLFSPath(request.URL.Path); ok {
		s.serveLFS(writer, request, name, path)
		return
	}
	if url := request.URL; strings.HasPrefix(url.Path, "/v1/") {
		// An escaped slash is part of a name, and must not be removed from it.
		for strings.HasSuffix(url.EscapedPath(), "/") {
			url.Path, url.RawPath = strings.TrimSuffix(url.Path, "/"), strings.TrimSuffix(url.RawPath, "/")
		}
	}
	s.mux.ServeHTTP(writer, request)
}

// getFault returns the error with which the node refuses its clients, or nil.
func (c *Config) getFault() error {
	if err := c.Network.GetFault(); err != nil || c.CheckVersionStored == nil {
		return err
	}
	return c.CheckVersionStored()
}
