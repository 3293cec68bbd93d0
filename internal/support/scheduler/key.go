package scheduler

import (
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Key says whose share a request counts against. Its fields are hashes, from the top of the
// hierarchy down. Work that no client asked for has Namespace 0.
type Key struct {
	Namespace uint64
	// Family is common to a repository and its forks, so that forking does not multiply a share.
	// If it is 0, the repository competes directly with the families of its namespace.
	Family     uint64
	Repository uint64
}

// NewKey returns the key of a repository name or of a namespace.
func NewKey(name string) Key {
	namespace, _, _ := strings.Cut(name, "/")
	return Key{Namespace: xxhash.Sum64String(namespace), Repository: xxhash.Sum64String(name)}
}
