package peer

import (
	"cmp"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/stockgit"
)

func (s *server) hasRepository(name string) bool {
	_, err := os.Stat(s.getPath(name))
	return err == nil
}

var initArguments = []string{"init", "--bare", "--template=", "--initial-branch=main"}

func (s *server) createRepository(w http.ResponseWriter, r *http.Request) {
	s.initializeRepository(w, r, func(path string, _ gitclient.ForkRequest) error {
		_, err := stockgit.Run(s.directory, nil, append(initArguments, path)...)
		return err
	})
}

func (s *server) forkRepository(w http.ResponseWriter, r *http.Request, parent string) {
	s.initializeRepository(w, r, func(path string, request gitclient.ForkRequest) error {
		if revision := cmp.Or(request.Commit, request.Ref); revision != "" {
			return forkAtRevision(s.getPath(parent), path, revision)
		}
		_, err := stockgit.Run(s.directory, nil, "-c", fsyncSetting, "clone", "--bare", "--template=", "--shared", s.getPath(parent), path)
		return err
	})
}

// forkAtRevision creates a fork whose only ref is main. Unlike gitfleet's, it can read every object of the parent.
func forkAtRevision(parentPath, path, revision string) error {
	commit, err := stockgit.Run(parentPath, nil, "rev-parse", "--verify", "--end-of-options", revision)
	if err == nil {
		_, err = stockgit.Run(parentPath, nil, append(initArguments, path)...)
	}
	if err == nil {
		err = os.WriteFile(filepath.Join(path, "objects/info/alternates"), []byte(filepath.Join(parentPath, "objects")), 0o600)
	}
	if err == nil {
		_, err = stockgit.Run(path, nil, "-c", fsyncSetting, "update-ref", "refs/heads/main", commit)
	}
	return err
}

// initializeRepository calls initialize with the path of the repository that the body names.
func (s *server) initializeRepository(w http.ResponseWriter, r *http.Request, initialize func(path string, request gitclient.ForkRequest) error) {
	var request gitclient.ForkRequest
	if json.NewDecoder(r.Body).Decode(&request) != nil || !namePattern.MatchString(request.Name) {
		http.Error(w, "body has no valid name", http.StatusBadRequest)
		return
	}
	if s.hasRepository(request.Name) {
		http.Error(w, "name exists", http.StatusConflict)
		return
	}
	if err := initialize(s.getPath(request.Name), request); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	writeJSON(w, http.StatusCreated, gitclient.Repository{ID: request.Name, Name: request.Name, Token: s.computeToken(request.Name)})
}

func (s *server) getRepository(w http.ResponseWriter, _ *http.Request, name string) {
	writeJSON(w, http.StatusOK, gitclient.Repository{ID: name, Name: name})
}

func (s *server) listRepositories(w http.ResponseWriter, r *http.Request) {
	namespace := r.URL.Query().Get("namespace")
	if !namePattern.MatchString(namespace + "/x") {
		http.Error(w, "namespace is invalid", http.StatusBadRequest)
		return
	}
	entries, _ := os.ReadDir(filepath.Join(s.directory, namespace)) // An unused namespace is empty.
	repositories := make([]gitclient.Repository, len(entries))
	for index, entry := range entries {
		name := namespace + "/" + strings.TrimSuffix(entry.Name(), ".git")
		repositories[index] = gitclient.Repository{ID: name, Name: name}
	}
	writeJSON(w, http.StatusOK, map[string]any{"repos": repositories})
}

func (s *server) deleteRepository(w http.ResponseWriter, _ *http.Request, name string) {
	if err := os.RemoveAll(s.getPath(name)); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}
