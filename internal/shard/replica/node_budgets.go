package replica

// This file has what all replicas of a node share, so that its cost does not grow with their number.

const (
	// nodeCachedRowCount rows of about 250 bytes are divided among the replicas of a node.
	nodeCachedRowCount = 1 << 19
	minCachedRowCount  = 64
)

// resizeRowCache gives the catalog its part of nodeCachedRowCount. The caller holds r.mutex or excludes other users.
func (r *Replica) resizeRowCache() {
	if directory := r.config.Directory; directory != nil {
		replicaCount := len(directory.GetReplicas(r.id)) * directory.GetShardCount() / max(len(directory.ListLiveNodes()), 1)
		r.catalog.LimitCachedRows(max(nodeCachedRowCount/max(replicaCount, 1), minCachedRowCount))
	}
}
