package replica

import "gitfleet/internal/storage/diskspace"

// This file has what all replicas of a node share, so that its cost does not grow with their number.

const (
	// nodeCachedRowCount rows of about 250 bytes are divided among the replicas of a node.
	nodeCachedRowCount = 1 << 19
	// newDatabaseBytes is the least size of a database, whose first effect takes only a few hundred bytes of the log.
	newDatabaseBytes  = 16 << 10
	minCachedRowCount = 64
)

// resizeRowCache gives the catalog its part of nodeCachedRowCount. The caller holds r.mutex or excludes other users.
func (r *Replica) resizeRowCache() {
	if directory := r.config.Directory; directory != nil {
		replicaCount := len(directory.GetReplicas(r.id)) * directory.GetShardCount() / max(len(directory.ListLiveNodes()), 1)
		r.catalog.LimitCachedRows(max(nodeCachedRowCount/max(replicaCount, 1), minCachedRowCount))
	}
}

// updatePendingBytes reserves the space of the databases that the next checkpoint creates. The caller holds r.mutex or excludes other users.
func (r *Replica) updatePendingBytes() {
	var pendingBytes int64
	if r.ctx.Err() == nil {
		pendingBytes = int64(r.catalog.CountNewDatabases()) * newDatabaseBytes
	}
	if pendingBytes != r.pendingBytes {
		diskspace.AddPendingBytes(pendingBytes - r.pendingBytes)
		r.pendingBytes = pendingBytes
	}
}
