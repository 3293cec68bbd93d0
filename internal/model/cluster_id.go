package model

import (
	"crypto/rand"
	"strings"
)

// clusterIDPrefix marks a cluster that started at cluster version 4 or later. Release 06eae7c omits it.
// Unlike a key of the placement map, the id is kept by nodes of every release and by every recovery.
const clusterIDPrefix = "gf-"

// NewClusterID returns the id of a new cluster that starts at version.
func NewClusterID(version ClusterVersion) string {
	id := strings.ToLower(rand.Text())
	if version < ClusterVersion4 {
		return id
	}
	return clusterIDPrefix + id
}

// MayPrecedeVersion4 reports whether the cluster with clusterID may have run below cluster version 4.
func MayPrecedeVersion4(clusterID string) bool { return !strings.HasPrefix(clusterID, clusterIDPrefix) }
