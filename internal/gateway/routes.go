package gateway

import (
	"io"
	"net/http"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/gateway/auth"
	"gitfleet/internal/gateway/gitservice"
	"gitfleet/internal/gateway/statuspage"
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
	class      *gitservice.WorkClass
	// parameters lists the accepted query parameters, separated by spaces.
	parameters string
}

func (s *Server) listRoutes() []route {
	return []route{
		{"POST", "/v1/repos", auth.Manage, s.createRepository, gitservice.CatalogWork, ""},
		{"GET", "/v1/repos", auth.List, s.listRepositories, gitservice.ListingWork, "namespace prefix label allow_incomplete cursor limit"},
		{"GET", repositoryPath, auth.Read, s.getRepository, gitservice.CatalogWork, ""},
		{"PATCH", repositoryPath, auth.Manage, s.updateRepository, gitservice.CatalogWork, ""},
		{"DELETE", repositoryPath, auth.Write, s.deleteRepository, gitservice.DeletionWork, "purge if_unwritten"},
		{"PUT", repositoryPath + "/labels/{key...}", auth.Manage, s.putLabel, gitservice.CatalogWork, ""},
		{"DELETE", repositoryPath + "/labels/{key...}", auth.Manage, s.deleteLabel, gitservice.CatalogWork, ""},
		{"POST", repositoryPath + "/restore", auth.Manage, s.restoreRepository, gitservice.CatalogWork, ""},
		{"POST", repositoryPath + "/gc", auth.Manage, s.collectGarbage, gitservice.CollectionWork, ""},
		{"POST", repositoryPath + "/forks", auth.Fork, s.forkRepository, gitservice.ForkWork, ""},
		{"GET", repositoryPath + "/forks", auth.List, s.listForks, gitservice.ListingWork, "cursor limit"},
		{"POST", prewarmPath, auth.Read, s.prewarmClones, gitservice.ScanWork, ""},
		{"GET", repositoryPath + "/placement", auth.Read, s.getPlacement, gitservice.CatalogWork, ""},
		{"GET", "/v1/namespaces/{namespace}", auth.List, s.getNamespaceUsage, gitservice.ListingWork, ""},
		{"GET", "/v1/namespaces/{namespace}/events", auth.List, s.streamNamespaceEvents, gitservice.FeedWork, "cursor partition ref_prefix types"},
		{"GET", "/v1/namespaces/{namespace}/audit", auth.Manage, s.listAuditRecords, gitservice.ListingWork, "cursor limit"},
		{"POST", objectSearchPath, auth.List, s.searchObjects, gitservice.ScanWork, "cursor limit"},
		{"DELETE", "/v1/namespaces/{namespace}", auth.ManageAllRefs, s.deleteNamespace, gitservice.ScanWork, "force purge"},

		{"GET", repositoryPath + "/refs", auth.Read, s.relayJSON("/refs"), gitservice.ContentWork, "prefix cursor limit"},
		{"PUT", repositoryPath + "/refs/{ref...}", auth.Push, s.putRef, gitservice.ContentWork, ""},
		{"DELETE", repositoryPath + "/refs/{ref...}", auth.Push, s.deleteRef, gitservice.ContentWork, "expected_id"},
		{"POST", repositoryPath + "/merges", auth.Push, s.createMerge, gitservice.MergeWork, ""},
		{"GET", repositoryPath + "/commits", auth.Read, s.relayJSON("/log"), gitservice.ContentWork, "ref base first_parent cursor limit"},
		{"POST", repositoryPath + "/commits", auth.Push, s.createCommit, gitservice.CommitWork, ""},
		{"GET", repositoryPath + "/commits/{ref...}", auth.Read, s.getCommit, gitservice.ContentWork, ""},
		{"GET", repositoryPath + "/tree", auth.Read, s.relayJSON("/tree"), gitservice.ContentWork, "recursive ref path cursor limit"},
		{"GET", repositoryPath + "/raw", auth.Read, s.getRawFile, gitservice.ContentWork, "ref path lfs"},
		{"GET", repositoryPath + "/compare", auth.Read, s.relayJSON("/compare"), gitservice.ContentWork, "base head path merge_base cursor limit"},
		{"GET", repositoryPath + "/diff", auth.Read, s.getDiff, gitservice.ContentWork, "base head path merge_base"},
		{"GET", repositoryPath + "/search", auth.Read, s.relayJSON("/search"), gitservice.ContentWork, "q regex ignore_case ref path cursor limit"},
		{"GET", repositoryPath + "/archive", auth.Read, s.getArchive, gitservice.ContentWork, "ref path prefix lfs"},
		{"GET", repositoryPath + "/events", auth.Read, s.streamEvents, gitservice.FeedWork, "cursor"},

		{"POST", "/v1/tokens", auth.Manage, s.mintToken, gitservice.CatalogWork, ""},
		{"DELETE", "/v1/tokens/{id}", auth.Authenticate, s.revokeToken, gitservice.CatalogWork, "keep_derived"},

		{"POST", "/v1/backup/{operation}", auth.Administer, s.serveBackupCall, gitservice.BackupWork, ""},

		{"GET", "/v1/cluster", auth.Monitor, s.getCluster, gitservice.RecoveryWork, ""},
		{"GET", "/v1/cluster/audit", auth.Administer, s.listAuditRecords, gitservice.ScanWork, "cursor limit"},
		{"GET", "/v1/cluster/traffic", auth.Monitor, s.getTraffic, gitservice.RecoveryWork, ""},
		{"POST", "/v1/cluster/nodes/{node}/drain", auth.Administer, s.drainNode, gitservice.OperatorWork, ""},
		{"POST", "/v1/cluster/nodes/{node}/maintenance", auth.Administer, s.setMaintenance, gitservice.OperatorWork, "duration_seconds"},
		{"DELETE", "/v1/cluster/nodes/{node}", auth.Administer, s.removeNode, gitservice.OperatorWork, "accept_data_loss"},
		{"POST", forceRecoverPath, auth.Administer, s.forceRecover, gitservice.RecoveryWork, "lost survivors accept_data_loss"},
		{"POST", "/v1/cluster/shards/{shard}/recreate", auth.Administer, s.recreateShard, gitservice.RecoveryWork, "survivors"},
	}
}

func (s *Server) newMux() *http.ServeMux {
	mux := s.newMonitorMux()
	methodsByPath := map[string][]string{}
	profiles := route{"GET", "/debug/pprof/{profile...}", auth.Administer, s.serveProfile, gitservice.RecoveryWork, "seconds debug gc worker"}
	for _, route := range append(s.listRoutes(), profiles) {
		mux.HandleFunc(route.method+" "+route.path, func(writer http.ResponseWriter, request *http.Request) {
			s.serveCall(writer, request, route.class, func(c *call) error { return s.serveAuditedRoute(c, &route) })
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
		s.git.Admission.PaceRejection(request.Context())
		s.serveCall(writer, request, gitservice.OperatorWork, getError)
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
