// Package shardapi defines the requests that a gateway sends to the owner of a repository.
package shardapi

import (
	"gitfleet/internal/git/lfs"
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
	// TokenFamily is auth.Claims.Family. Its revocation revokes the token.
	TokenFamily model.TokenID `msg:"f,omitzero"`
	// TokenRepo is the repository of a repository token, or of the token's grant. Any other is Forbidden.
	TokenRepo model.RepoID
	// TokenLabel is recorded with a push.
	TokenLabel string `msg:"l,omitempty"`
	// TokenExpiresAt, in Unix milliseconds, bounds the duration of a push. It is 0 for the admin token.
	TokenExpiresAt int64 `msg:"e,omitempty"`
	// HasPushRefs is set if the token may change only some refs.
	HasPushRefs bool `msg:"pr,omitempty"`
	// TokenRepository is set if a repository token uses Name through a grant. It must be readable too.
	TokenRepository *Target `msg:"h,omitempty"`
	// IsAuxiliary leaves the call out of the repository's request rate. It is set for monitoring, and
	// for all but one of the calls that serve a client's request.
	IsAuxiliary bool `msg:"x,omitempty"`
	// AcceptsWait lets a listing of refs fail with ErrQueued.
	AcceptsWait bool `msg:"w,omitempty"`
	// Audit, from cluster version 5, is stored by the log entry in which the call makes its change.
	Audit *model.AuditRecord `msg:"a,omitempty"`
}

// AsAuxiliary returns t with IsAuxiliary set.
func (t Target) AsAuxiliary() Target {
	t.IsAuxiliary = true
	return t
}

// CreateRequest creates the repository Target.Name, as a fork if Parent is set.
// A fork takes its format and default branch from its parent.
type CreateRequest struct {
	Target        Target
	Idempotency   *model.Idempotency
	DefaultBranch string
	Format        object.Format
	TTLSeconds    int64
	ReadOnly      bool
	DenyForcePush bool
	Parent        *Target
	Ref           string
	Commit        string
	KeepsTags     bool              `msg:",omitempty"`
	Labels        model.Labels      `msg:",omitempty"`
	ReadRepos     []model.RepoID    `msg:",omitempty"`
	TokenKeyID    uint32            `msg:",omitempty"`
	MaxBytes      int64             `msg:",omitempty"`
	Landing       model.LandingMode `msg:",omitempty"`
	LFSMode       model.LFSMode     `msg:",omitzero"`
	// Adoptions names those of DefaultBranch and Format that the client has omitted.
	Adoptions model.Adoptions `msg:",omitempty"`
	// Refs, in name order, and ForkPoint are those of actorapi.ForkPointRequest. They need cluster version 5.
	Refs      []model.Ref `msg:",omitempty"`
	ForkPoint string      `msg:",omitempty"`
	// Limits is set for a fork that a repository token makes.
	Limits *ForkLimits `msg:",omitempty"`
}

// ForkLimits keeps a fork within the limits of the repository token that makes it. Times are Unix milliseconds.
type ForkLimits struct {
	// TokenExpiresAt is a time after which no node accepts the token.
	TokenExpiresAt int64
	// ExpiresAt and MaxBytes are those of the parent. Backend.Create sets them.
	ExpiresAt, MaxBytes int64
	// Counts, from cluster version 5, has the token's max_forks and those of the tokens from which it was derived, outermost first.
	Counts []model.ForkCountLimit `msg:",omitempty"`
}

// Advertisement is what a Git client learns from GET info/refs.
type Advertisement struct {
	Format        object.Format
	DefaultBranch string
	Refs          model.RefList
	// Stamp is set for a push, unless PushClient.IsStamped is. With NeedsStamp, the client must post to a URL that has it.
	Stamp      model.PushStamp `msg:"S,omitzero"`
	NeedsStamp bool            `msg:"N,omitempty"`
	// AdoptsFormat is set if a push may have another format than Format.
	AdoptsFormat bool `msg:"AF,omitempty"`
}

// PushClient describes the request for a push advertisement.
type PushClient struct {
	// IsForwarded is set if the request came through an HTTP proxy.
	IsForwarded bool `msg:"X,omitempty"`
	// IsStamped is set if its URL has a stamp, or if its push will be PushRequest.IsSentOnce.
	IsStamped bool `msg:"S,omitempty"`
	// EchoesTag asks for Advertisement.Tag.
	EchoesTag bool `msg:"T,omitempty"`
}

// PushRequest is one push.
type PushRequest struct {
	Target      Target
	Updates     []model.RefUpdate
	Atomic      bool
	FromShallow bool
	// AdmittedObjects may fail the checks of git/ingest.
	AdmittedObjects []object.ID `msg:",omitempty"`
	// RequiresNoRefs rejects the updates if the repository has a ref.
	RequiresNoRefs bool `msg:",omitempty"`
	// FollowsAdvertisement is set for the push of a Git client. The owner then answers a possible copy of an
	// earlier push with protocol.PossibleCopyReason.
	FollowsAdvertisement bool `msg:",omitempty"`
	// IsSentOnce is set for a push with an AttemptSource, which cannot be such a copy.
	IsSentOnce bool `msg:"O,omitempty"`
	// Stamp, ConnectionStamp, MayBeResent, IsBare and IgnoresRedirect are those of pushdedup.Push.
	Stamp           model.PushStamp `msg:"S,omitzero"`
	ConnectionStamp model.PushStamp `msg:"C,omitzero"`
	MayBeResent     bool            `msg:"X,omitempty"`
	IsBare          bool            `msg:"B,omitempty"`
	IgnoresRedirect bool            `msg:"I,omitempty"`
	// Tag is that of pushdedup.Push.
	Tag model.AdvertisementTag `msg:"T,omitempty"`
	// Landing is nil for the push of a Git client. A landing needs cluster version 3.
	Landing *model.LandingOptions `msg:",omitempty"`
	// LFS is set instead of Updates. Pack or Spool then has its content, if there is any.
	LFS *lfs.Write `msg:",omitempty"`
	// Pack is a complete pack that travels in the log. A larger one is in
	// Spool, which the gateway may still be writing.
	Pack  []byte
	Spool *model.Extent
	// SpoolFormat is set for an upload, which may lack Updates. It is their object format.
	SpoolFormat object.Format `msg:",omitempty"`
	// With Idempotency, an applied push records IdempotencyRecord for Backend.GetIdempotencyRecord.
	Idempotency       *model.Idempotency
	IdempotencyRecord []byte `msg:"Receipt"`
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
