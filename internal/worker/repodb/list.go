package repodb

import (
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"gitfleet/internal/model"
)

// ListRepositories returns the repositories that have a database in a shard's directory. It skips unreadable directories.
func ListRepositories(dataDirectory string) (repos []model.RepoID) {
	paths, _ := fs.Glob(os.DirFS(dataDirectory), "repos/[0-9]*/*.db") // The pattern is valid.
	for _, path := range paths {
		id, err := hex.DecodeString(strings.TrimSuffix(filepath.Base(path), ".db"))
		if err == nil && len(id) == len(model.RepoID{}) {
			repos = append(repos, model.RepoID(id))
		}
	}
	return repos
}
