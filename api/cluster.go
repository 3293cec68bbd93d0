package api

import "time"

// MaxRepairDeferral bounds the duration of a maintenance, and the grace period of a lost zone.
const MaxRepairDeferral = 7 * 24 * time.Hour

// The states of a node.
const (
	// NodeLive is a running node that may receive replicas.
	NodeLive = "live"
	// NodeDraining is a running node whose replicas are moving to other nodes.
	NodeDraining = "draining"
	// NodeDrained is a draining node that holds no replica and can be removed.
	NodeDrained = "drained"
	// NodeDown is an unreachable node within the re-replication grace period, or whose repair is deferred.
	NodeDown = "down"
	// NodeDead is an unreachable node whose replicas are being replaced.
	NodeDead = "dead"
	// NodeUnknown is a node that did not answer, while nothing else shows that it has failed.
	NodeUnknown = "unknown"
)

// Cluster is the response of GET /v1/cluster.
type Cluster struct {
	ID              string `json:"id"`
	MapVersion      uint64 `json:"map_version"`
	PlacementLeader string `json:"placement_leader"`
	// ClusterVersion selects the formats that nodes write. It rises once every node supports a higher one.
	ClusterVersion int `json:"cluster_version"`
	// ShardCount is the number of data shards. The other counts include the system shard.
	ShardCount int    `json:"shard_count"`
	Nodes      []Node `json:"nodes"`
	// LeaderlessShards counts the shards that cannot commit a write.
	LeaderlessShards int `json:"leaderless_shards"`
	// UnknownShards counts the shards that may or may not have a leader, because their nodes are NodeUnknown.
	UnknownShards int `json:"unknown_shards"`
	// UnderReplicatedShards counts the shards with fewer than ReplicationFactor confirmed full copies or an
	// unreachable voter, so it includes the leaderless and unknown ones.
	// An unreachable, lagging, recovering or extent-incomplete replica is not a full copy.
	UnderReplicatedShards int `json:"under_replicated_shards"`
	// ReplicationFactor is 3, or the number of nodes in a smaller cluster.
	ReplicationFactor int      `json:"replication_factor"`
	Recovery          Recovery `json:"recovery"`
	// UnhealthyShards lists up to 100 shards: leaderless ones, then unknown ones, then under-replicated ones.
	UnhealthyShards []UnhealthyShard `json:"unhealthy_shards"`
	// WaitingShards is nil unless shards stay leaderless until an operator acts.
	WaitingShards *WaitingShards `json:"waiting_shards,omitempty"`
	// RecoveryID is that of the last command that has banned disks. See RecoveryIDHeader.
	RecoveryID string `json:"recovery_id,omitempty"`
	// Keys lists the keys of the nodes' secret files.
	Keys []Key `json:"keys"`
}

// Node is a member of the cluster.
type Node struct {
	// ID is the node's name.
	ID string `json:"id"`
	// URL is where the node serves clients; Address is where it serves other nodes.
	URL          string `json:"url"`
	Address      string `json:"address"`
	Zone         string `json:"zone"`
	State        string `json:"state"`
	LeaderCount  int    `json:"leader_count"`
	ReplicaCount int    `json:"replica_count"`
	// SupportedVersion is the highest cluster version of the node's release, or 0 if it is unknown.
	SupportedVersion int `json:"supported_version"`
	// Maintenance is set until RepairDeferredUntil for a node that an operator has prepared for a planned stop.
	Maintenance bool `json:"maintenance,omitempty"`
	// RepairDeferredUntil is set during a maintenance, and for a node of a lost zone.
	RepairDeferredUntil *time.Time `json:"repair_deferred_until,omitempty"`
	// Fault says why a running node refuses requests. Its State is NodeDown or NodeDead.
	Fault string `json:"fault,omitempty"`
	// SecretFileError says why the node ignores the current content of its secret file.
	SecretFileError string `json:"secret_file_error,omitempty"`
	// Capacity is nil if the node did not answer, or runs an earlier release.
	Capacity *NodeCapacity `json:"capacity,omitempty"`
}

// NodeCapacity describes the resources of a node, and its share of the repositories.
type NodeCapacity struct {
	DiskFreeBytes  int64 `json:"disk_free_bytes"`
	DiskTotalBytes int64 `json:"disk_total_bytes"`
	CPUCount       int   `json:"cpu_count"`
	// CPUUsed is the number of CPUs that the node and its workers used, averaged over about 5 seconds.
	CPUUsed float64 `json:"cpu_used"`
	// RepositoryCount counts the live repositories of the shards that the node leads.
	RepositoryCount int64 `json:"repository_count"`
	// RepositoryBytes is the size of one copy of those shards' repositories, including deleted ones that are still stored.
	RepositoryBytes int64 `json:"repository_bytes"`
}

// WaitingShards describes the shards that cannot elect a leader without nodes that do not run.
type WaitingShards struct {
	ShardCount int `json:"shard_count"`
	// Starting MissingNodes resumes the shards without any loss.
	MissingNodes []string `json:"missing_nodes"`
	// ResumeCommand resumes them if the disks of MissingNodes are lost, and gives up the writes that only those had.
	ResumeCommand string `json:"resume_command"`
}

// Recovery is the progress of re-replication and rebalancing.
type Recovery struct {
	// MovingShards counts the shards with a replica being added or removed.
	MovingShards int `json:"moving_shards"`
	// FullReplicas reaches ExpectedReplicas when no shard is under-replicated.
	FullReplicas     int `json:"full_replicas"`
	ExpectedReplicas int `json:"expected_replicas"`
	// Balanced is set when no shard is under-replicated, and no move or leadership transfer is running or remains to be planned.
	Balanced bool `json:"balanced"`
}

// UnhealthyShard describes a leaderless or under-replicated shard.
type UnhealthyShard struct {
	Shard uint32 `json:"shard"`
	// Leader is empty if the shard is leaderless or Unknown is set.
	Leader       string   `json:"leader"`
	Unknown      bool     `json:"unknown,omitempty"`
	Replicas     []string `json:"replicas"`
	FullReplicas []string `json:"full_replicas"`
	// UnreachableReplicas are the Replicas whose nodes did not answer. A leaderless shard has no
	// FullReplicas, because only a leader can confirm that a copy is current.
	UnreachableReplicas []string `json:"unreachable_replicas,omitempty"`
	// Voters are the nodes whose reports a restarted replica needs. A leaderless shard lists none.
	Voters []string `json:"voters,omitempty"`
}
