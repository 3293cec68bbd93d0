package peer

import (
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

func (s *server) createRepository(w http.ResponseWriter, r *http.Request) {
	s.initializeRepository(w, r, "init", "--bare", "--template=", "--initial-branch=main")
}

func (s *server) forkRepository(w http.ResponseWriter, r *http.Request, parent string) {
	s.initializeRepository(w, r, "-c", fsyncSetting, "clone", "--bare", "--template=", "--shared", s.getPath(parent))
}

// initializeRepository runs git with arguments and the path of the repository that the body names.
func (s *server) initializeRepository(w http.ResponseWriter, r *http.Request, arguments ...string) {
	var repository gitclient.Repository
	if json.NewDecoder(r.Body).Decode(&repository) != nil || !namePattern.MatchString(repository.Name) {
		http.Error(w, "body has no valid name", http.StatusBadRequest)
		return
	}
	if s.hasRepository(repository.Name) {
		http.Error(w, "name exists", http.StatusConflict)
		return
	}
	if _, err := stockgit.Run(s.directory, nil, append(arguments, s.getPath(repository.Name))...); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	repository.ID, repository.Token = repository.Name, s.computeToken(repository.Name)
	writeJSON(w, http.StatusCreated, repository)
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
