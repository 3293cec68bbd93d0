package placement

import (
	"time"

	"gitfleet/internal/cluster/multiraft/core"
	"gitfleet/internal/cluster/placement/plan"
	"gitfleet/internal/cluster/transport"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false -unexported
//msgp:replace model.NodeID with:uint64
//msgp:replace model.ShardID with:uint32
//msgp:replace plan.Space with:uint8
//msgp:replace model.ClusterVersion with:uint8

// Methods that any node serves.
var (
	describeMethod        = transport.NewMethod[empty, description](20)
	discoverMethod        = transport.NewMethod[callerInfo, discoverResponse](21)
	prepareMapMethod      = transport.NewMethod[plan.Map, empty](22)
	activateMapMethod     = transport.NewMethod[activateRequest, empty](23)
	prepareReplicaMethod  = transport.NewMethod[replicaRequest, empty](24)
	forceRecoverMethod    = transport.NewMethod[forceRequest, empty](25)
	getCheckpointMethod   = transport.NewMethod[empty, storedMap](31)
	exemptVoterMethod     = transport.NewMethod[nodeRequest, empty](33)
	recreateReplicaMethod = transport.NewMethod[recreateRequest, empty](34)
	storeRecoveriesMethod = transport.NewMethod[nodeRecoveries, empty](38).WithTimeout(callTimeout)
	// These are called on the delegates of a section, from cluster version 3.
	forwardReportMethod = transport.NewMethod[report, reportResponse](167)
	queryNodesMethod    = transport.NewMethod[queryRequest, queryResponse](168).WithTimeout(callTimeout)
)

// Methods that the leader of the request's shard serves.
var (
	confirmRemovalMethod   = transport.NewMethod[replicaRequest, empty](26)
	acceptExtentLossMethod = transport.NewMethod[replicaRequest, empty](150).WithTimeout(transport.ShortTimeout)
)

// Methods that the placement leader serves.
var (
	reportMethod     = transport.NewMethod[report, reportResponse](27)
	getStatusMethod  = transport.NewMethod[empty, statusResponse](28)
	drainNodeMethod  = transport.NewMethod[nodeRequest, empty](29)
	removeNodeMethod = transport.NewMethod[nodeRequest, empty](30)
	beginEpochMethod = transport.NewMethod[epochRequest, empty](32)
	// This is called from cluster version 5.
	setMaintenanceMethod = transport.NewMethod[maintenanceRequest, empty](136)
)

type empty struct{}

// callerInfo identifies a caller and the map that it has cached.
type callerInfo struct {
	Identity   plan.Identity `msg:"i"`
	ClusterID  string        `msg:"c"`
	MapVersion uint64        `msg:"v"`
	// ClusterVersion is the version that the caller has stored, and SupportedVersion the highest one
	// that its release reads. A release that supports only version 1 omits both.
	ClusterVersion   model.ClusterVersion `msg:"cv"`
	SupportedVersion model.ClusterVersion `msg:"sv"`
	// PreparedClusterID is that of a map which the caller has received from Initialize and not activated.
	PreparedClusterID string `msg:"p,omitempty"`
	// Keys is empty for release 679e562.
	Keys nodeKeys `msg:"ks"`
	// RecoveryIDs has the sorted ids of the caller's recovery records.
	RecoveryIDs []string `msg:"ri,omitempty"`
}

// recoveryRecord, from cluster version 5, is one step of a command that gives data up. It bans every disk
// that lacks it, except those of Members and Emptied.
type recoveryRecord struct {
	ID        string         `msg:"i"`
	ClusterID string         `msg:"c"`
	Members   []model.NodeID `msg:"m"`
	// Lost has the last known process of each node that the command has named and has not reached.
	Lost []plan.Identity `msg:"l,omitempty"`
	// Emptied has the processes that already ran on a new disk under such a name.
	Emptied []plan.Identity `msg:"e,omitempty"`
	// Shards will reopen without the banned disks.
	Shards []model.ShardID `msg:"s,omitempty"`
}

// nodeRecoveries has all records of Node.
type nodeRecoveries struct {
	Node    plan.Identity    `msg:"n"`
	Records []recoveryRecord `msg:"r"`
}

type forceRequest struct {
	Shard model.ShardID `msg:"s"`
	// RecoveryID is that of the record which names Shard.
	RecoveryID string `msg:"ri"`
	// Survivors are the running holders of Shard.
	Survivors []model.NodeID `msg:"sv"`
}

// nodeKeys describes a node's keyring.Keyring without its secrets.
type nodeKeys struct {
	Lists     map[string]keyList `msg:"l"`
	FileError string             `msg:"e,omitempty"`
}

// keyList has the ids of the keys of one kind, oldest first, and the keyring.Key.OverlapSeconds of each.
type keyList struct {
	IDs            []string `msg:"i"`
	OverlapSeconds []int64  `msg:"o"`
}

type discoverResponse struct {
	Update *plan.Update `msg:"u"`
	// Announced lists the nodes whose current address is not in the map yet.
	Announced []plan.Identity `msg:"a"`
	// IsUnconfirmed is set if the node has no keyLease. Release 5c1499f omits it.
	IsUnconfirmed   bool           `msg:"k,omitempty"`
	PendingRequests []plan.Request `msg:"rq,omitempty"`
	// Recoveries is set if the caller has other records.
	Recoveries *nodeRecoveries `msg:"rc,omitempty"`
}

// report is a node's whole input to the placement leader. Each replaces the previous one, so
// a new leader needs no state from the old one.
type report struct {
	CallerInfo  callerInfo     `msg:"g"`
	Reachable   []model.NodeID `msg:"r"`
	Unreachable []model.NodeID `msg:"u"`
	// CompletedMoves lists the moving shards that the node, as their leader, has found to match their record.
	CompletedMoves []shardVersion `msg:"m"`
	// WaitingShards lists the shards whose move cannot progress; see isMoveWaiting.
	WaitingShards []model.ShardID `msg:"l,omitempty"`
	Space         plan.Space      `msg:"p,omitempty"`
	// EpochCommits has the shards that the node leads in a recovery epoch which its map lacks.
	EpochCommits []plan.EpochCommit `msg:"ec,omitempty"`
	// IsFaulty is true while the node refuses calls or cannot write its log.
	IsFaulty bool `msg:"f,omitempty"`
	// IsDamaged is true once a directory has refused writes for minDamageDuration.
	IsDamaged bool `msg:"d,omitempty"`
	// Retirements are those of the node's map. They restore what a forced recovery has dropped.
	Retirements map[string]int64 `msg:"kr,omitempty"`
	Outages     []outage         `msg:"o,omitempty"`
}

// outage says for how long the reporter's map has had one version of the record of a node that is down.
type outage struct {
	Node          model.NodeID  `msg:"n"`
	RecordVersion uint64        `msg:"v"`
	Duration      time.Duration `msg:"d"`
}

type shardVersion struct {
	Shard   model.ShardID `msg:"s"`
	Version uint64        `msg:"v"`
}

type reportResponse struct {
	Update *plan.Update `msg:"u"`
	// Recoveries is set if the caller has other records.
	Recoveries *nodeRecoveries `msg:"rc,omitempty"`
}

type epochRequest struct {
	// Retirements are merged into those of the map.
	Retirements map[string]int64 `msg:"kr,omitempty"`
}

type activateRequest struct {
	ClusterID string `msg:"c"`
}

type replicaRequest struct {
	Shard model.ShardID `msg:"s"`
	// Caller has cached the map at MapVersion.
	Caller     model.NodeID `msg:"c"`
	MapVersion uint64       `msg:"v"`
	// WillLead is set before a leadership transfer, which requires MinFreeBytes of disk space.
	WillLead     bool  `msg:"l"`
	MinFreeBytes int64 `msg:"f"`
	// IsOptional is set if the caller can go on leading, so that a slow node may refuse.
	IsOptional bool `msg:"o,omitempty"`
}

type recreateRequest struct {
	Shard model.ShardID `msg:"s"`
	// Voters is set for the one node that creates the group.
	Voters []model.NodeID `msg:"v"`
	// RecoveryID is that of the record which names Shard.
	RecoveryID string `msg:"ri"`
}

type nodeRequest struct {
	Name string `msg:"n"`
	// AcceptsDataLoss is the operator's consent to give up the writes that only the node has.
	AcceptsDataLoss bool `msg:"l,omitempty"`
	// RecoveryID, for exemptVoterMethod, is that of the record which names the shards that may proceed without the node.
	RecoveryID string `msg:"ri,omitempty"`
}

type maintenanceRequest struct {
	Name     string        `msg:"n"`
	Duration time.Duration `msg:"d"`
}

// statusResponse holds an api.Cluster.
type statusResponse struct {
	JSON []byte `msg:"j"`
}

// description is the current state of one node.
type description struct {
	CallerInfo callerInfo     `msg:"g"`
	Replicas   []replicaState `msg:"r"`
	IsReady    bool           `msg:"y"`
	// ShardCount includes the system shard.
	ShardCount     int  `msg:"n"`
	HasReachedSeed bool `msg:"s,omitempty"`
	// Retirements are those that the node acts on. A release that does not support cluster version 4 omits them.
	Retirements map[string]int64 `msg:"kr,omitempty"`
	// Reachable and Unreachable are those of a report.
	Reachable   []model.NodeID `msg:"h,omitempty"`
	Unreachable []model.NodeID `msg:"u,omitempty"`
	// Resources is omitted by a release that does not support cluster version 5.
	Resources *Resources `msg:"rs,omitempty"`
}

// Resources is the source of api.NodeCapacity.
type Resources struct {
	DiskFreeBytes, DiskTotalBytes    int64
	CPUCount                         int
	UsedMillicores                   int64
	RepositoryCount, RepositoryBytes int64
}

type queryRequest struct {
	Nodes []model.NodeID `msg:"n"`
}

type queryResponse struct {
	Answers []nodeAnswer `msg:"a"`
}

// nodeAnswer is the result of describeMethod on Node. At most one of the other fields is set.
type nodeAnswer struct {
	Node        model.NodeID `msg:"n"`
	Description *description `msg:"d,omitempty"`
	// Fault is the reason of a node that refuses calls.
	Fault string `msg:"f,omitempty"`
	// IsStopped is set if no process listens on the node's address.
	IsStopped bool `msg:"s,omitempty"`
}

type replicaState struct {
	Shard         model.ShardID `msg:"s"`
	Node          model.NodeID  `msg:"n"`
	Term          uint64        `msg:"t"`
	IsRecovering  bool          `msg:"r,omitempty"`
	HasData       bool          `msg:"d,omitempty"`
	HasAllExtents bool          `msg:"b,omitempty"`
	IsLeader      bool          `msg:"l,omitempty"`
	// IsNonVoter is omitted by a release that does not support cluster version 4.
	IsNonVoter bool `msg:"o,omitempty"`
	// HasAllExtents holds for the log up to AppliedIndex, which release 679e562 omits.
	AppliedIndex uint64 `msg:"a,omitempty"`
	// CompleteIndex is that of DataShards.GetCopyProgress, unless HasAllExtents is set.
	CompleteIndex uint64 `msg:"ci,omitempty"`
	// Only a leader reports the fields below.
	ExtentChangeIndex uint64         `msg:"e,omitempty"`
	Voters            []model.NodeID `msg:"v,omitempty"`
	CaughtUp          []model.NodeID `msg:"c,omitempty"`
}

// storedMap is the content of a map file. Position is zero for the cached map.
type storedMap struct {
	Position core.Position `msg:"p"`
	Map      plan.Map      `msg:"m"`
	// PendingRequests, from cluster version 4, are the idempotency records that no placement leader has stored yet.
	PendingRequests []plan.Request `msg:"rq,omitempty"`
	// Recoveries, from cluster version 5, is only in the cached map and in the file "recoveries".
	Recoveries []recoveryRecord `msg:"rc,omitempty"`
}
