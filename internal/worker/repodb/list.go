package repodb

import (
	"encoding/hex"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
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

// ListShardRepositories returns the repositories that have a database, or the rest of an interrupted Checkpoint, in the
// readable part of the directory of shard.
func ListShardRepositories(dataDirectory string, shard model.ShardID) (repos []model.RepoID) {
	entries, _ := os.ReadDir(GetShardDirectory(dataDirectory, shard)) // The directory is created with its first file.
	for _, entry := range entries {
		name, isDatabase := strings.CutSuffix(strings.TrimSuffix(entry.Name(), temporarySuffix), ".db")
		if id, err := hex.DecodeString(name); isDatabase && err == nil && len(id) == len(model.RepoID{}) {
			repos = append(repos, model.RepoID(id))
		}
	}
	return slices.Compact(repos)
}
