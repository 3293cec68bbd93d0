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
	// UnreadableRepositories have lost a pack or their database, and so have the forks that inherit it.
	UnreadableRepositories []string `json:"unreadable_repositories"`
}
