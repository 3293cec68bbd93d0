// Package gateway is the HTTP server of a node: Git smart HTTP, the REST API, metrics and
// the status page. It keeps no repository state, so any node serves any request.
package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"time"

	"gitfleet/api"
	"gitfleet/internal/admission"
	"gitfleet/internal/auth"
	"gitfleet/internal/blobstore"
	"gitfleet/internal/gateway/fastpath"
	"gitfleet/internal/gateway/smarthttp"
	"gitfleet/internal/model"
	"gitfleet/internal/packstream"
	"gitfleet/internal/shardapi"
	"gitfleet/internal/transport"
)

const (
	// stallTimeout ends a connection whose client neither sends nor receives.
	stallTimeout   = time.Minute
	maxHeaderBytes = 64 << 10
	// maxConnections bounds the memory of idle and waiting clients.
	maxConnections = 20_000
)

// Cluster is the node's view of cluster membership.
type Cluster interface {
	IsReady() bool
	GetStatus(ctx context.Context) (*api.Cluster, error)
	DrainNode(ctx context.Context, name string) error
	RemoveNode(ctx context.Context, name string) error
	ForceRecover(ctx context.Context, shard model.ShardID) error
	RecreateShard(ctx context.Context, shard model.ShardID) error
}

// Config configures a Server.
type Config struct {
	Backend   shardapi.Backend
	Secret    []byte
	Blobs     *blobstore.Store
	Streamer  *packstream.Streamer
	Network   *transport.Network
	Directory model.Directory
	Cluster   Cluster
	// TemporaryDirectory holds the bytes that wait for slow clients.
	TemporaryDirectory string
	// WorkerProfiles serves /debug/pprof/ requests that have a worker parameter. It may be nil.
	WorkerProfiles http.HandlerFunc
	// PublicURL is the base of every `remote`. If it is empty, the request's host is used.
	PublicURL string
	// TLSCertificateFile and TLSKeyFile are PEM files that enable HTTPS.
	TLSCertificateFile, TLSKeyFile string
}

// Server serves the clients of one node.
type Server struct {
	config    Config
	backend   shardapi.Backend
	authority *auth.Authority
	admission *admission.Controller
	git       *smarthttp.Service
	mux       *http.ServeMux
	http      *http.Server
	fastPath  *fastpath.Server
	tlsConfig *tls.Config
	// stopping ends when Shutdown starts. Ref feeds would otherwise never finish.
	stopping context.Context
}

// New returns a server and registers its internal methods on config.Network.
func New(config Config) (*Server, error) {
	config.PublicURL = strings.TrimRight(config.PublicURL, "/")
	s := &Server{config: config, backend: config.Backend, authority: auth.NewAuthority(config.Secret), admission: admission.NewController(config.TemporaryDirectory)}
	if config.TLSCertificateFile != "" || config.TLSKeyFile != "" {
		certificate, err := tls.LoadX509KeyPair(config.TLSCertificateFile, config.TLSKeyFile)
		if err != nil {
			return nil, fmt.Errorf("load TLS certificate %q and key %q: %w", config.TLSCertificateFile, config.TLSKeyFile, err)
		}
		// HTTP/2 is not offered: a push relies on HTTP/1.1's Connection: close.
		s.tlsConfig = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"http/1.1"}}
	}
	s.git = &smarthttp.Service{Backend: s.backend, Authority: s.authority, Admission: s.admission, Blobs: config.Blobs, Streamer: config.Streamer}
	s.mux = s.newMux()
	s.http = &http.Server{
		Handler:        http.HandlerFunc(s.serveClientRequest),
		ConnContext:    attachLifetime,
		ReadTimeout:    stallTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	fastPathConfig := fastpath.Config{StallTimeout: stallTimeout, MaxConnections: maxConnections}
	if s.tlsConfig == nil {
		fastPathConfig.Handler = s.serveGit
	}
	s.fastPath = fastpath.NewServer(fastPathConfig)
	stopping, stop := context.WithCancel(context.Background())
	s.stopping = stopping
	s.http.RegisterOnShutdown(stop)
	getTrafficMethod.Handle(config.Network.Mux(), encodeLocalTraffic)
	return s, nil
}

// Serve accepts connections until Shutdown, after which it returns nil.
func (s *Server) Serve(tcpListener *net.TCPListener) error {
	listener, err := s.fastPath.Intercept(tcpListener)
	if err != nil {
		return fmt.Errorf("accept client connections: %w", err)
	}
	listener = clientListener{listener}
	if s.tlsConfig != nil {
		listener = tls.NewListener(listener, s.tlsConfig)
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Shutdown stops accepting connections and waits for running requests. When ctx ends, it aborts them.
func (s *Server) Shutdown(ctx context.Context) error {
	s.fastPath.Shutdown(ctx)
	if err := s.http.Shutdown(ctx); err != nil {
		return errors.Join(err, s.http.Close())
	}
	return nil
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if operation, name, ok := smarthttp.MatchRoute(request.Method, request.URL.Path, request.URL.RawQuery); ok {
		s.adaptGitRequest(writer, request, operation, name)
		return
	}
	if url := request.URL; strings.HasPrefix(url.Path, "/v1/") {
		url.Path, url.RawPath = strings.TrimRight(url.Path, "/"), strings.TrimRight(url.RawPath, "/")
	}
	s.mux.ServeHTTP(writer, request)
}
