package api

// RecoveryIDHeader in a request makes a node answer 502 unless it belongs to the cluster that this forced recovery has
// left. In the response of /readyz, it is the node's last recovery if the request named an earlier one or none.
const RecoveryIDHeader = "X-Gitfleet-Recovery-Id"

// NoRecoveryID is a value of RecoveryIDHeader that every node accepts.
const NoRecoveryID = "none"

// RecoveryResult is what a forced recovery has left.
type RecoveryResult struct {
	// RecoveryID is the value of RecoveryIDHeader that the banned nodes refuse.
	RecoveryID string `json:"recovery_id"`
	// LostShards have no surviving replica, and must be recreated.
	LostShards []uint32 `json:"lost_shards"`
	// UnreadableRepositories have lost a pack or their database, or inherit a version that is unreadable or dropped.
	UnreadableRepositories []string `json:"unreadable_repositories"`
	// SetAside has the repositories whose dropped writes a surviving disk still has.
	SetAside []SetAsideCopy `json:"set_aside,omitempty"`
}

// SetAsideCopy is a repository whose dropped writes a forced recovery has kept for a salvage, in the subdirectory
// set-aside of a node's data directory. No purge or prune changes that copy.
type SetAsideCopy struct {
	Node string `json:"node"`
	// Name is empty if the creation of the repository was dropped too.
	Name string `json:"name,omitempty"`
	// ID is empty too if Node has not answered, and so may have any copy.
	ID string `json:"id,omitempty"`
}
