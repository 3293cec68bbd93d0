// Package shardapi defines the requests that a gateway sends to the owner of a repository.
package shardapi

import (
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

//go:generate go tool msgp -io=false -tests=false -file . -o messages_gen.go
//msgp:ignore Backend Routable

// Target names a repository and the credential whose signature, expiry, namespace and
// access level the gateway has verified. The owner checks the rest.
type Target struct {
	Name string
	// ID, if not zero, is the only repository that may answer: another one under Name is NotFound.
	ID model.RepoID
	// TokenID is zero for the admin token. A revoked token is Unauthenticated.
	TokenID model.TokenID
	// TokenRepo is the repository of a repository token. Any other is Forbidden.
	TokenRepo model.RepoID
}

// Idempotency identifies a mutation that carries an Idempotency-Key.
type Idempotency struct {
	// Key is a hash of the header and the caller's identity.
	Key [16]byte `msg:"k"`
	// Fingerprint is a hash of the request. Reusing Key with another one is a Conflict.
	Fingerprint [16]byte `msg:"f"`
}

// CreateRequest creates the repository Target.Name, as a fork if Parent is set.
// A fork takes its format and default branch from its parent.
type CreateRequest struct {
	Target        Target
	Idempotency   *Idempotency
	DefaultBranch string
	Format        object.Format
	TTLSeconds    int64
	ReadOnly      bool
	DenyForcePush bool
	Parent        *Target
	Ref           string
	Commit        string
	KeepsTags     bool `msg:",omitempty"`
}

// Settings lists the properties to change; nil leaves one as it is.
type Settings struct {
	// TTLSeconds counts from now; 0 removes the expiry.
	TTLSeconds    *int64  `msg:"t,omitempty"`
	DefaultBranch *string `msg:"b,omitempty"`
	ReadOnly      *bool   `msg:"r,omitempty"`
	DenyForcePush *bool   `msg:"d,omitempty"`
}

// Advertisement is what a Git client learns from GET info/refs.
type Advertisement struct {
	Format        object.Format
	DefaultBranch string
	Refs          model.RefList
}

// PushRequest is one push.
type PushRequest struct {
	Target      Target
	Updates     []model.RefUpdate
	Atomic      bool
	FromShallow bool
	// AdmittedObjects may fail the checks of git/ingest. An owner that predates the field ignores
	// it, and refuses what its own checks refuse.
	AdmittedObjects []object.ID `msg:",omitempty"`
	// RequiresNoRefs rejects the updates if the repository has a ref. An owner that predates the field ignores it.
	RequiresNoRefs bool `msg:",omitempty"`
	// Pack is a complete pack that travels in the log. A larger one is in
	// Spool, which the gateway may still be writing.
	Pack  []byte
	Spool *model.Blob
	// With Idempotency, an applied push records Receipt for Backend.GetReceipt.
	Idempotency *Idempotency
	Receipt     []byte
}

// Placement lists the nodes of a repository's shard.
type Placement struct {
	Owner    model.NodeID
	Replicas []model.NodeID
}

// RepoRate is the recent request rate of one repository.
type RepoRate struct {
	Name              string
	RequestsPerSecond float64
}

// Attempt identifies one transmission of a write. A gateway never sends an attempt twice:
// without an answer it resolves the attempt, which finds its result or aborts it.
//
//msgp:tuple Attempt
type Attempt struct {
	Nonce uint64
	// BaseIndex is a log index of the shard that was committed before the attempt was sent.
	BaseIndex uint64
}
