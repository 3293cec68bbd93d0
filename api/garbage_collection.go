package api

// The values of GarbageCollectionRequest.Prune.
const (
	// PruneExpired removes the unreachable objects whose retention has ended. It is the default.
	PruneExpired = "expired"
	// PruneNow removes every unreachable object.
	PruneNow = "now"
)

// GarbageCollectionRequest is the body of POST REPO/gc.
type GarbageCollectionRequest struct {
	Prune string `json:"prune,omitempty"`
}

// GarbageCollection is the response of POST REPO/gc.
type GarbageCollection struct {
	// RemovedObjects and RemovedBytes do not count the inherited objects that the request only hid.
	RemovedObjects int64 `json:"removed_objects"`
	RemovedBytes   int64 `json:"removed_bytes"`
	// SizeBytes is Repository.SizeBytes afterwards.
	SizeBytes int64 `json:"size_bytes"`
	// RetainingForks is an upper bound of the forks, at any depth, that have objects which this or an earlier collection
	// removed. It includes every live or restorable fork that may have a copy. 20,000 means that it is incomplete.
	RetainingForks int `json:"retaining_forks"`
	// RetainingForkNames has the first 1,000 live forks that keep a version with such objects on disk, and that the
	// token may list. The object search finds the forks with copies.
	RetainingForkNames []string `json:"retaining_fork_names,omitempty"`
	// RetainingDeletedForks is RetainingForkNames for the restorable forks.
	RetainingDeletedForks []RepositoryReference `json:"retaining_deleted_forks,omitempty"`
}
