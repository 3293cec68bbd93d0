// Package peer is the system that gitfleet is compared with: stock git processes behind
// gitfleet's Git URLs and a subset of its REST API. It keeps one copy of each repository,
// syncs objects and refs before it acknowledges a push, and forks by alternates.
//
// It is a benchmark reference, not a service: deleting a repository breaks its forks.
package peer

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"net/http"
	"path/filepath"
	"regexp"
	"strings"
)

var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,99}/[A-Za-z0-9][A-Za-z0-9._-]{0,99}$`)

type server struct {
	directory  string
	adminToken string
}

// NewHandler serves the repositories beneath the absolute path directory.
func NewHandler(directory, adminToken string) http.Handler {
	s := &server{directory: directory, adminToken: adminToken}
	git := http.NewServeMux()
	git.HandleFunc("GET /{namespace}/{name}/info/refs", s.requireRepository(s.advertiseRefs))
	git.HandleFunc("POST /{namespace}/{name}/{service}", s.requireRepository(s.serveRequest))
	mux := http.NewServeMux()
	mux.Handle("/", git)
	mux.HandleFunc("POST /v1/repos", s.requireAdmin(s.createRepository))
	mux.HandleFunc("GET /v1/repos", s.requireAdmin(s.listRepositories))
	mux.HandleFunc("POST /v1/repos/{namespace}/{name}/forks", s.requireAdmin(s.requireRepository(s.forkRepository)))
	mux.HandleFunc("GET /v1/repos/{namespace}/{name}", s.requireRepository(s.getRepository))
	mux.HandleFunc("DELETE /v1/repos/{namespace}/{name}", s.requireAdmin(s.requireRepository(s.deleteRepository)))
	return mux
}

func (s *server) getPath(name string) string { return filepath.Join(s.directory, name+".git") }

func (s *server) computeToken(name string) string {
	signature := hmac.New(sha256.New, []byte(s.adminToken))
	signature.Write([]byte(name))
	return hex.EncodeToString(signature.Sum(nil))
}

// authorizeRequest answers 401 unless the request has one of the accepted tokens.
func authorizeRequest(w http.ResponseWriter, r *http.Request, accepted ...string) bool {
	_, token, isBasic := r.BasicAuth()
	if !isBasic {
		token = strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")
	}
	for _, candidate := range accepted {
		if hmac.Equal([]byte(token), []byte(candidate)) {
			return true
		}
	}
	w.Header().Set("WWW-Authenticate", `Basic realm="peer"`)
	http.Error(w, "token is missing or invalid", http.StatusUnauthorized)
	return false
}

func (s *server) requireAdmin(handle http.HandlerFunc) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if authorizeRequest(w, r, s.adminToken) {
			handle(w, r)
		}
	}
}

// requireRepository passes handle the name of an existing repository that the request may access.
func (s *server) requireRepository(handle func(http.ResponseWriter, *http.Request, string)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		name := r.PathValue("namespace") + "/" + strings.TrimSuffix(r.PathValue("name"), ".git")
		if !authorizeRequest(w, r, s.adminToken, s.computeToken(name)) {
			return
		}
		if !namePattern.MatchString(name) || !s.hasRepository(name) {
			http.NotFound(w, r)
			return
		}
		handle(w, r, name)
	}
}

func writeJSON(w http.ResponseWriter, status int, body any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(status)
	_ = json.NewEncoder(w).Encode(body) // An error means that the client has disconnected.
}
