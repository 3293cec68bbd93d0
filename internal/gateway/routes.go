package gateway

import (
	"io"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/statuspage"
	"gitfleet/internal/support/scheduler"
	"gitfleet/internal/support/status"
)

const repositoryPath = "/v1/repos/{namespace}/{name}"

// route is an authenticated REST endpoint.
type route struct {
	method, path string
	// permission is checked on the repository or namespace in path. If path has neither,
	// the handler authorizes the subject that the request names.
	permission auth.Permission
	handler    func(*call) error
	// class is nil for operator endpoints, which must answer on an overloaded node.
	class   *scheduler.Queue
	metrics *operationMetrics
	// parameters lists the accepted query parameters, separated by spaces.
	parameters string
}

func (s *Server) listRoutes() []route {
	initial, content := s.admission.Initial, s.admission.Content
	return []route{
		{"POST", "/v1/repos", auth.Manage, s.createRepository, initial, catalogMetrics, ""},
		{"GET", "/v1/repos", auth.List, s.listRepositories, content, catalogMetrics, "namespace prefix label allow_incomplete cursor limit"},
		{"GET", repositoryPath, auth.Read, s.getRepository, initial, catalogMetrics, ""},
		{"PATCH", repositoryPath, auth.Manage, s.updateRepository, initial, catalogMetrics, ""},
		{"DELETE", repositoryPath, auth.Write, s.deleteRepository, initial, catalogMetrics, "purge if_unwritten"},
		{"POST", repositoryPath + "/restore", auth.Manage, s.restoreRepository, initial, catalogMetrics, ""},
		{"POST", repositoryPath + "/gc", auth.Manage, s.collectGarbage, content, adminMetrics, ""},
		{"POST", repositoryPath + "/forks", auth.Fork, s.forkRepository, initial, forkMetrics, ""},
		{"GET", repositoryPath + "/forks", auth.List, s.listForks, content, catalogMetrics, "cursor limit"},
		{"GET", repositoryPath + "/placement", auth.Read, s.getPlacement, initial, catalogMetrics, ""},
		{"GET", "/v1/namespaces/{namespace}", auth.List, s.getNamespaceUsage, content, catalogMetrics, ""},
		{"GET", "/v1/namespaces/{namespace}/events", auth.List, s.streamNamespaceEvents, content, feedMetrics, "cursor"},
		{"GET", "/v1/namespaces/{namespace}/audit", auth.Manage, s.listAuditRecords, content, catalogMetrics, "cursor limit"},
		{"POST", objectSearchPath, auth.List, s.searchObjects, content, adminMetrics, "cursor limit"},
		{"DELETE", "/v1/namespaces/{namespace}", auth.Manage, s.deleteNamespace, content, adminMetrics, "force purge"},

		{"GET", repositoryPath + "/refs", auth.Read, s.relayJSON("/refs"), content, contentMetrics, "prefix cursor limit"},
		{"PUT", repositoryPath + "/refs/{ref...}", auth.Push, s.putRef, content, contentMetrics, ""},
		{"DELETE", repositoryPath + "/refs/{ref...}", auth.Push, s.deleteRef, content, contentMetrics, "expected_id"},
		{"POST", repositoryPath + "/merges", auth.Push, s.createMerge, content, contentMetrics, ""},
		{"GET", repositoryPath + "/commits", auth.Read, s.relayJSON("/log"), content, contentMetrics, "ref first_parent cursor limit"},
		{"POST", repositoryPath + "/commits", auth.Push, s.createCommit, content, contentMetrics, ""},
		{"GET", repositoryPath + "/commits/{ref...}", auth.Read, s.getCommit, content, contentMetrics, ""},
		{"GET", repositoryPath + "/tree", auth.Read, s.relayJSON("/tree"), content, contentMetrics, "recursive ref path cursor limit"},
		{"GET", repositoryPath + "/raw", auth.Read, s.getRawFile, content, contentMetrics, "ref path"},
		{"GET", repositoryPath + "/compare", auth.Read, s.relayJSON("/compare"), content, contentMetrics, "base head cursor limit"},
		{"GET", repositoryPath + "/diff", auth.Read, s.getDiff, content, contentMetrics, "base head"},
		{"GET", repositoryPath + "/search", auth.Read, s.relayJSON("/search"), content, contentMetrics, "q regex ignore_case ref path cursor limit"},
		{"GET", repositoryPath + "/archive", auth.Read, s.getArchive, content, contentMetrics, "ref path prefix"},
		{"GET", repositoryPath + "/events", auth.Read, s.streamEvents, content, feedMetrics, "cursor"},

		{"POST", "/v1/tokens", auth.Manage, s.mintToken, initial, catalogMetrics, ""},
		{"DELETE", "/v1/tokens/{id}", auth.Read, s.revokeToken, initial, catalogMetrics, "keep_derived"},

		{"POST", "/v1/backup/{operation}", auth.Administer, s.serveBackupCall, nil, backupMetrics, ""},

		{"GET", "/v1/cluster", auth.Administer, s.getCluster, nil, adminMetrics, ""},
		{"GET", "/v1/cluster/audit", auth.Administer, s.listAuditRecords, content, adminMetrics, "cursor limit"},
		{"GET", "/v1/cluster/traffic", auth.Administer, s.getTraffic, nil, adminMetrics, ""},
		{"POST", "/v1/cluster/nodes/{node}/drain", auth.Administer, s.drainNode, nil, adminMetrics, ""},
		{"DELETE", "/v1/cluster/nodes/{node}", auth.Administer, s.removeNode, nil, adminMetrics, "accept_data_loss"},
		{"POST", forceRecoverPath, auth.Administer, s.forceRecover, nil, adminMetrics, "lost accept_data_loss"},
		{"POST", "/v1/cluster/shards/{shard}/recreate", auth.Administer, s.recreateShard, nil, adminMetrics, ""},
	}
}

func (s *Server) newMux() *http.ServeMux {
	mux := s.newMonitorMux()
	methodsByPath := map[string][]string{}
	profiles := route{"GET", "/debug/pprof/{profile...}", auth.Administer, s.serveProfile, nil, adminMetrics, "seconds debug gc worker"}
	for _, route := range append(s.listRoutes(), profiles) {
		mux.HandleFunc(route.method+" "+route.path, func(writer http.ResponseWriter, request *http.Request) {
			s.serveCall(writer, request, route.metrics, func(c *call) error { return s.serveAuditedRoute(c, &route) })
		})
		methodsByPath[route.path] = append(methodsByPath[route.path], route.method)
	}
	for path, methods := range methodsByPath {
		allowed := strings.Join(methods, ", ")
		mux.Handle(path, s.newErrorHandler(func(c *call) error {
			c.writer.Header().Set("Allow", allowed)
			return status.Errorf(methodNotAllowed, "method %.20s is not allowed on %s: expected %s", c.request.Method, path, allowed)
		}))
	}
	mux.Handle("/", s.newErrorHandler(func(c *call) error {
		return status.Errorf(status.NotFound, "there is no endpoint %.300q; /v1/openapi.yaml lists the endpoints", c.request.URL.Path)
	}))
	mux.HandleFunc("GET /{$}", redirectToStatusPage)
	mux.HandleFunc("GET /status", redirectToStatusPage)
	mux.Handle("GET /status/", http.StripPrefix("/status", statuspage.NewHandler()))
	mux.HandleFunc("GET /v1/openapi.yaml", serveOpenAPI)
	return mux
}

func (s *Server) newErrorHandler(getError func(*call) error) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		s.admission.PaceRejection(request.Context())
		s.serveCall(writer, request, adminMetrics, getError)
	}
}

// redirectToStatusPage sends a relative URL, which keeps the scheme, host and path prefix of any proxy.
func redirectToStatusPage(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Location", "status/")
	writer.WriteHeader(http.StatusFound)
}

func serveOpenAPI(writer http.ResponseWriter, _ *http.Request) {
	writer.Header().Set("Content-Type", "application/yaml")
	_, _ = io.WriteString(writer, api.OpenAPI)
}
