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
	// RetainingForks counts the forks, and their forks at any depth, whose snapshots have objects that this
	// or an earlier collection removed, up to 20,000. A deleted fork counts for as long as it can be restored.
	RetainingForks int `json:"retaining_forks"`
	// RetainingForkNames has the first 1,000 of those that are not deleted, and that the token may list.
	RetainingForkNames []string `json:"retaining_fork_names,omitempty"`
}
