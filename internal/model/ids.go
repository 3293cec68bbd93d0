// Package model defines the identifiers and records that nodes and workers share.
// Types with msg tags are stored: a tag is never renamed or reused.
package model

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"log/slog"
	"math/bits"
	"time"

	"github.com/cespare/xxhash/v2"
)

//go:generate go tool msgp -io=false -tests=false -file . -o model_gen.go
//msgp:ignore Directory

// NodeID identifies a node, also in Raft. It is never 0.
type NodeID uint64

// NewNodeID derives the id of the node with the given name.
func NewNodeID(name string) NodeID { return NodeID(xxhash.Sum64String(name)>>2 + 1) }

// ChooseNode returns the node with the highest rendezvous hash for key, or 0 if nodes is empty.
func ChooseNode(nodes []NodeID, key []byte) (chosen NodeID) {
	var input [16]byte
	var highest uint64
	binary.BigEndian.PutUint64(input[:], xxhash.Sum64(key))
	for _, node := range nodes {
		binary.BigEndian.PutUint64(input[8:], uint64(node))
		if score := xxhash.Sum64(input[:]); score >= highest {
			chosen, highest = node, score
		}
	}
	return chosen
}

// ShardID identifies a Raft group. Data shards are numbered from 1.
type ShardID uint32

// SystemShard holds the placement map.
const SystemShard ShardID = 0

// FindShard returns the data shard whose hash range contains a repository name.
func FindShard(name string, shardCount int) ShardID {
	index, _ := bits.Mul64(xxhash.Sum64String(name), uint64(shardCount))
	return ShardID(index + 1)
}

// RepoID identifies a repository: its shard and 12 random bytes. It is never reused.
type RepoID [16]byte

// NewRepoID returns a new repository id in shard.
func NewRepoID(shard ShardID) RepoID { return newShardedID(shard) }

// Shard returns the shard that owns the repository.
func (id RepoID) Shard() ShardID { return ShardID(binary.BigEndian.Uint32(id[:])) }

// IsZero reports whether id names no repository.
func (id RepoID) IsZero() bool { return id == RepoID{} }

func (id RepoID) String() string { return hex.EncodeToString(id[:]) }

// LogValue implements slog.LogValuer.
func (id RepoID) LogValue() slog.Value { return slog.StringValue(id.String()) }

// TokenID identifies a revocable token. It starts with the shard of the token's
// repository, or with SystemShard for a namespace token.
type TokenID [16]byte

// PushGracePeriod is how long after the expiry of its token a push that began earlier can complete.
const PushGracePeriod = 15 * time.Minute

// NewTokenID returns a new token id in shard.
func NewTokenID(shard ShardID) TokenID { return newShardedID(shard) }

// Shard returns the shard that records a revocation; SystemShard means every data shard.
func (id TokenID) Shard() ShardID { return ShardID(binary.BigEndian.Uint32(id[:])) }

// IsZero reports whether id names no token, as for the admin token.
func (id TokenID) IsZero() bool { return id == TokenID{} }

// FamilyID returns a second id of a namespace token, which the tokens derived from it carry.
// Revoking it revokes them all.
func (id TokenID) FamilyID() TokenID {
	id[len(id)-1] ^= 0xff
	return id
}

func (id TokenID) String() string { return hex.EncodeToString(id[:]) }

func newShardedID(shard ShardID) (id [16]byte) {
	binary.BigEndian.PutUint32(id[:], uint32(shard))
	_, _ = rand.Read(id[4:]) // crypto/rand.Read never fails.
	return id
}

// UploadID is the log entry that permits extents to be written for one large push or compaction.
type UploadID struct {
	Shard ShardID
	Index uint64
	// Nonce is random. It keeps extent ids unique when a forced recovery lets Index occur again.
	Nonce uint64
}

// ExtentID names an immutable file. A replicated extent's id is its UploadID and an ordinal;
// a node-local extent's id is SystemShard followed by 16 random bytes.
type ExtentID [20]byte

// StageExtentCount bounds the ordinals of a stage's extents.
const StageExtentCount = 4

// NewExtentID returns the id of the stage's extent with the given ordinal.
func (s UploadID) NewExtentID(ordinal uint64) (id ExtentID) {
	binary.BigEndian.PutUint32(id[:], uint32(s.Shard))
	binary.BigEndian.PutUint64(id[4:], s.Index)
	binary.BigEndian.PutUint64(id[12:], s.Nonce^ordinal)
	return id
}

// UploadID returns the stage of a replicated extent, without Nonce. Its Shard is SystemShard for a node-local extent.
func (id ExtentID) UploadID() UploadID {
	return UploadID{Shard: ShardID(binary.BigEndian.Uint32(id[:])), Index: binary.BigEndian.Uint64(id[4:])}
}

func (id ExtentID) String() string { return hex.EncodeToString(id[:]) }

// TermReport states that a replica had not voted in a term after Term at some moment after a read
// began. The shard's leader counts that as the replica's answer to a ReadIndex round.
// The zero value states nothing.
type TermReport struct {
	Node NodeID `msg:"n"`
	Term uint64 `msg:"t"`
}

// Directory is a node's cached view of the placement map. Its methods do not block,
// and callers do not modify the returned slices.
type Directory interface {
	// GetShardCount returns the number of data shards, or 0 before the first map arrives.
	GetShardCount() int
	// GetReplicas returns the nodes that hold or are receiving shard, preferred leader first.
	GetReplicas(shard ShardID) []NodeID
	// GetNodeName returns the operator's name of node.
	GetNodeName(node NodeID) string
	// ListLiveNodes returns the nodes believed to be running, in ascending order.
	ListLiveNodes() []NodeID
	// GetClusterVersion returns the version whose formats this node may write. It never decreases.
	// Nodes learn of a rise at different moments, so readers accept every supported format.
	GetClusterVersion() ClusterVersion
	// RaiseClusterVersion records that the cluster has reached version. Unlike the other methods it
	// blocks, once per version, until the record is durable.
	RaiseClusterVersion(version ClusterVersion) error
}

// MaxTokenLifetime is the longest time for which a token is valid.
const MaxTokenLifetime = 365 * 24 * time.Hour
