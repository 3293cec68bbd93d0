// Package plan holds the placement map and the pure functions that decide how it changes
// (NewMap, PlanMoves) and how a Raft group follows it (FindNextStep). It does no I/O, reads
// no clock and is deterministic, so the simulation runs the same code as a node.
package plan

import (
	"cmp"
	"maps"
	"slices"

	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false
//msgp:replace model.NodeID with:uint64
//msgp:replace model.ShardID with:uint32
//msgp:replace model.ClusterVersion with:uint8

// ReplicationFactor is the number of voters of a shard in a cluster of that size or more.
const ReplicationFactor = 3

// Identity is what a node process reports about itself.
type Identity struct {
	Name    string `msg:"n"`
	Zone    string `msg:"z"`
	Address string `msg:"a"`
	URL     string `msg:"u"`
	// StartedAt, in Unix nanoseconds, distinguishes the processes that have used Name.
	StartedAt int64 `msg:"s"`
}

// Liveness is the placement leader's decision on whether a node is running.
type Liveness uint8

// A node is Down during the grace period and Dead after it.
const (
	Live Liveness = iota
	Down
	Dead
)

// Space is what a node reports about its disk.
type Space uint8

// The replicas of a Full node move to Sufficient ones. A Limited node was Full or faulty a short time ago and
// keeps its replicas. Both receive a replica only if a repair or drain finds no Sufficient node.
const (
	Sufficient Space = iota
	Limited
	Full
)

// Node is a member of the cluster. A removed node stays in the map as a tombstone.
type Node struct {
	ID       model.NodeID `msg:"i"`
	Identity `msg:"y"`
	Liveness Liveness `msg:"l,omitempty"`
	Space    Space    `msg:"p,omitempty"`
	Draining bool     `msg:"d,omitempty"`
	Removed  bool     `msg:"r,omitempty"`
	// Evicted, from cluster version 5, tells a node with a damaged disk to declare itself faulty.
	Evicted bool `msg:"x,omitempty"`
	// Damaged, from cluster version 5, is set while the node reports that its disk refuses some writes.
	Damaged bool `msg:"g,omitempty"`
	// DeferralEnd, from cluster version 5, is the time in Unix milliseconds at which the placement leader clears
	// both these fields. Until then the node is in maintenance or in a lost zone, and keeps its replicas while it is Dead.
	DeferralEnd   int64 `msg:"e,omitempty"`
	InMaintenance bool  `msg:"m,omitempty"`
	// Version is the map version that last changed this record.
	Version uint64 `msg:"v"`
}

// NewNode returns the record of a live node.
func NewNode(identity Identity) Node {
	return Node{ID: model.NewNodeID(identity.Name), Identity: identity}
}

// IsRepairDeferred reports whether the node is Dead, and keeps the replicas of the shards that have two live copies.
func (n *Node) IsRepairDeferred() bool { return n.Liveness == Dead && n.DeferralEnd != 0 && !n.Removed }

// IsLost reports whether all replicas of the node must be rebuilt from other ones.
func (n *Node) IsLost() bool { return n.Liveness == Dead && !n.IsRepairDeferred() || n.Removed }

// IsEvacuating reports whether the node's replicas must move to other nodes.
func (n *Node) IsEvacuating() bool { return n.Liveness == Dead || n.Draining || n.Removed }

// IsEligible reports whether the node may receive replicas.
func (n *Node) IsEligible() bool { return n.Liveness == Live && !n.IsEvacuating() }

// Shard is the intended membership of one Raft group.
type Shard struct {
	ID model.ShardID `msg:"i"`
	// Replicas lists the target voters, preferred leader first.
	Replicas []model.NodeID `msg:"r"`
	// Joining (a subset of Replicas) and Leaving (disjoint from it) describe a running move.
	// They are cleared when the group's leader reports that its voters equal Replicas.
	Joining []model.NodeID `msg:"j,omitempty"`
	Leaving []model.NodeID `msg:"l,omitempty"`
	// Former, from cluster version 5, is the dead node that a repair has replaced, or 0. If that node returns, it
	// keeps the shard's files until it has the shard again or the field is cleared.
	Former model.NodeID `msg:"f,omitempty"`
	// Version is the map version that last changed this record.
	Version uint64 `msg:"v"`
}

// IsMoving reports whether a replica is being added or removed.
func (s *Shard) IsMoving() bool { return len(s.Joining)+len(s.Leaving) > 0 }

// HasHolder reports whether node holds or is receiving a replica.
func (s *Shard) HasHolder(node model.NodeID) bool {
	return slices.Contains(s.Replicas, node) || slices.Contains(s.Leaving, node)
}

// ListHolders returns the nodes that hold a replica, followed by those receiving one.
// The caller must not modify the result.
func (s *Shard) ListHolders() []model.NodeID {
	if !s.IsMoving() {
		return s.Replicas
	}
	return slices.Concat(subtractNodes(s.Replicas, s.Joining...), s.Leaving, s.Joining)
}

// CompleteMove returns the record that ends the running move.
func (s *Shard) CompleteMove() Shard { return Shard{ID: s.ID, Replicas: s.Replicas, Former: s.Former} }

// Map is one immutable version of the placement. The zero Map precedes initialization.
type Map struct {
	ClusterID string `msg:"c"`
	Version   uint64 `msg:"v"`
	// ClusterVersion never decreases. It is zero until the first rise.
	ClusterVersion model.ClusterVersion `msg:"cv,omitempty"`
	// Retirements is a keyring.Retirements, from cluster version 3. No entry is ever removed or postponed.
	Retirements map[string]int64 `msg:"kr,omitempty"`
	// Requests, from cluster version 4, is in ascending order of Version.
	Requests []Request `msg:"rq,omitempty"`
	// EpochCommits, from cluster version 4, has at most one record of each shard.
	EpochCommits []EpochCommit `msg:"ec,omitempty"`
	// Nodes is in ascending order of ID.
	Nodes []Node `msg:"n"`
	// Shards is indexed by shard id and includes the system shard.
	Shards []Shard `msg:"s"`
}

// Update holds the records that changed after BaseVersion, up to Version.
type Update struct {
	ClusterID   string  `msg:"c"`
	BaseVersion uint64  `msg:"b"`
	Version     uint64  `msg:"v"`
	Nodes       []Node  `msg:"n"`
	Shards      []Shard `msg:"s"`
	// ClusterVersion is that of the resulting map.
	ClusterVersion model.ClusterVersion `msg:"cv,omitempty"`
	// Retirements are merged into those of the map.
	Retirements  map[string]int64 `msg:"kr,omitempty"`
	Requests     []Request        `msg:"rq,omitempty"`
	EpochCommits []EpochCommit    `msg:"ec,omitempty"`
}

// EpochCommit has the term of an entry that Shard has committed in its highest known recovery epoch.
type EpochCommit struct {
	Shard model.ShardID `msg:"s"`
	Term  uint64        `msg:"t"`
	// Version is the map version that added this record.
	Version uint64 `msg:"v"`
}

// GetShardEpoch returns the recovery epoch of the EpochCommit of shard, or 0.
func (m *Map) GetShardEpoch(shard model.ShardID) model.RecoveryEpoch {
	for _, stored := range m.EpochCommits {
		if stored.Shard == shard {
			return model.GetRecoveryEpoch(stored.Term)
		}
	}
	return 0
}

// Request is the idempotency record of an administrative request that has succeeded.
type Request struct {
	Key         [16]byte `msg:"k"`
	Fingerprint [16]byte `msg:"f"`
	// Time and ExpiresAt are in Unix milliseconds. The first record whose Time reaches ExpiresAt removes this one.
	Time      int64 `msg:"t"`
	ExpiresAt int64 `msg:"x"`
	// Version is the map version that added this record.
	Version uint64 `msg:"v"`
}

// GetNode returns the record of id, or nil. The caller must not modify it.
func (m *Map) GetNode(id model.NodeID) *Node {
	if index, found := findNode(m.Nodes, id); found {
		return &m.Nodes[index]
	}
	return nil
}

// ListMembers returns the nodes that are not removed or still hold a replica.
func (m *Map) ListMembers() (members []model.NodeID) {
	replicaCounts := m.CountReplicas()
	for _, node := range m.Nodes {
		if !node.Removed || replicaCounts[node.ID] > 0 {
			members = append(members, node.ID)
		}
	}
	return members
}

// CountReplicas returns the number of replicas that each node holds or is receiving.
func (m *Map) CountReplicas() map[model.NodeID]int {
	counts := make(map[model.NodeID]int, len(m.Nodes))
	for i := range m.Shards {
		for _, node := range m.Shards[i].ListHolders() {
			counts[node]++
		}
	}
	return counts
}

// CountMovingShards returns the number of running moves.
func (m *Map) CountMovingShards() int {
	count := 0
	for i := range m.Shards {
		if m.Shards[i].IsMoving() {
			count++
		}
	}
	return count
}

// NewUpdate returns the update that stores nodes and shards as the next version of m.
func (m *Map) NewUpdate(nodes []Node, shards []Shard) *Update {
	return m.newUpdateTo(m.Version+1, nodes, shards)
}

const epochVersionBits = 32

// NewEpoch returns an update that rewrites every record at a version above any that a lost
// suffix of the system shard's log can have produced, so that it replaces every cached map.
func (m *Map) NewEpoch() *Update {
	return m.newUpdateTo(m.Version+1<<epochVersionBits, m.Nodes, m.Shards).AddRequests(m.Requests...).AddEpochCommits(m.EpochCommits...)
}

// AddRequests makes u store requests, and returns u.
func (u *Update) AddRequests(requests ...Request) *Update {
	for _, request := range requests {
		request.Version = u.Version
		u.Requests = append(u.Requests, request)
	}
	return u
}

// AddEpochCommits makes u store commits, and returns u.
func (u *Update) AddEpochCommits(commits ...EpochCommit) *Update {
	for _, commit := range commits {
		commit.Version = u.Version
		u.EpochCommits = append(u.EpochCommits, commit)
	}
	return u
}

func (m *Map) newUpdateTo(version uint64, nodes []Node, shards []Shard) *Update {
	update := &Update{
		ClusterID: m.ClusterID, BaseVersion: m.Version, Version: version, ClusterVersion: m.ClusterVersion,
		Nodes: slices.Clone(nodes), Shards: slices.Clone(shards),
	}
	for i := range update.Nodes {
		update.Nodes[i].Version = version
	}
	for i := range update.Shards {
		update.Shards[i].Version = version
	}
	return update
}

// GetChanges returns the update that brings the map at baseVersion up to m, or nil if m is
// not newer. Records carry their own versions, so no history is kept.
func (m *Map) GetChanges(baseVersion uint64) *Update {
	if m.Version <= baseVersion {
		return nil
	}
	update := &Update{ClusterID: m.ClusterID, BaseVersion: baseVersion, Version: m.Version, ClusterVersion: m.ClusterVersion, Retirements: m.Retirements}
	for i := range m.Nodes {
		if m.Nodes[i].Version > baseVersion {
			update.Nodes = append(update.Nodes, m.Nodes[i])
		}
	}
	for i := range m.Shards {
		if m.Shards[i].Version > baseVersion {
			update.Shards = append(update.Shards, m.Shards[i])
		}
	}
	for _, request := range m.Requests {
		if request.Version > baseVersion {
			update.Requests = append(update.Requests, request)
		}
	}
	for _, commit := range m.EpochCommits {
		if commit.Version > baseVersion {
			update.EpochCommits = append(update.EpochCommits, commit)
		}
	}
	return update
}

// Apply returns the map after update. It returns m itself unless update belongs to the same
// cluster and update.BaseVersion <= m.Version < update.Version.
func (m *Map) Apply(update *Update) *Map {
	if m.Version < update.BaseVersion || m.Version >= update.Version ||
		m.Version > 0 && m.ClusterID != update.ClusterID {
		return m
	}
	next := &Map{
		ClusterID: update.ClusterID, Version: update.Version, ClusterVersion: max(m.ClusterVersion, update.ClusterVersion),
		Nodes: slices.Clone(m.Nodes), Shards: m.Shards, Retirements: MergeRetirements(m.Retirements, update.Retirements),
		Requests: slices.Clone(m.Requests), EpochCommits: slices.Clone(m.EpochCommits),
	}
	for _, added := range update.EpochCommits {
		if model.GetRecoveryEpoch(added.Term) >= next.GetShardEpoch(added.Shard) {
			next.EpochCommits = append(slices.DeleteFunc(next.EpochCommits, func(stored EpochCommit) bool { return stored.Shard == added.Shard }), added)
		}
	}
	for _, added := range update.Requests {
		isReplaced := func(stored Request) bool { return stored.Key == added.Key || stored.ExpiresAt <= added.Time }
		next.Requests = append(slices.DeleteFunc(next.Requests, isReplaced), added)
	}
	for _, node := range update.Nodes {
		if index, found := findNode(next.Nodes, node.ID); found {
			next.Nodes[index] = node
		} else {
			next.Nodes = slices.Insert(next.Nodes, index, node)
		}
	}
	if len(update.Shards) > 0 {
		// Only the first update, which lists every shard, changes the length.
		next.Shards = make([]Shard, max(len(m.Shards), len(update.Shards)))
		copy(next.Shards, m.Shards)
		for _, shard := range update.Shards {
			next.Shards[shard.ID] = shard
		}
	}
	return next
}

// MergeRetirements returns the earliest time of each key. It modifies neither argument.
func MergeRetirements(stored, added map[string]int64) map[string]int64 {
	if len(added) == 0 {
		return stored
	}
	merged := maps.Clone(added)
	for id, expiresAt := range stored {
		if other, found := merged[id]; !found || expiresAt < other {
			merged[id] = expiresAt
		}
	}
	return merged
}

func findNode(nodes []Node, id model.NodeID) (index int, found bool) {
	return slices.BinarySearchFunc(nodes, id, func(node Node, id model.NodeID) int {
		return cmp.Compare(node.ID, id)
	})
}

// subtractNodes returns a copy of nodes without the excluded ones.
func subtractNodes(nodes []model.NodeID, excluded ...model.NodeID) []model.NodeID {
	return slices.DeleteFunc(slices.Clone(nodes), func(node model.NodeID) bool {
		return slices.Contains(excluded, node)
	})
}
