package gateway

import (
	"io"
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"gitfleet/internal/gateway/httpserver"
	"gitfleet/internal/support/status"
)

func (s *Server) newMonitorMux() *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.Handler())
	mux.HandleFunc("GET /healthz", serveHealth)
	mux.HandleFunc("GET /readyz", s.serveReadiness)
	return mux
}

// NewMonitorServer returns a server of the health checks and metrics alone. On an address of its
// own, they do not wait in the listen queue of an overloaded node.
func (s *Server) NewMonitorServer() *http.Server {
	return &http.Server{Handler: s.newMonitorMux(), ReadTimeout: stallTimeout, WriteTimeout: stallTimeout, MaxHeaderBytes: httpserver.MaxHeadBytes}
}

func serveHealth(writer http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(writer, "ok\n") }

func (s *Server) serveReadiness(writer http.ResponseWriter, request *http.Request) {
	if err := s.checkRecoveryID(request.Header); err != nil { // The monitor server bypasses ServeHTTP.
		writeRefusal(writer, request, err)
		return
	}
	s.announceRecoveryID(writer, request)
	if err := s.config.getFault(); err != nil {
		writeJSONError(writer, err)
		return
	}
	if !s.config.Cluster.IsReady() {
		writeJSONError(writer, status.Errorf(status.Unavailable, "this node is starting or stopping"))
		return
	}
	if s.config.Cluster.IsWithdrawn() {
		writeJSONError(writer, status.Errorf(status.Unavailable, "this node is much slower than its peers"))
		return
	}
	serveHealth(writer, request)
}

func (s *Server) serveProfile(c *call) error {
	switch profile := c.request.PathValue("profile"); {
	case c.query.Has("worker") && s.config.WorkerProfiles != nil:
		s.config.WorkerProfiles(c.writer, c.request)
	case profile == "profile":
		pprof.Profile(c.writer, c.request)
	case profile == "trace":
		pprof.Trace(c.writer, c.request)
	default:
		pprof.Index(c.writer, c.request)
	}
	return nil
}
