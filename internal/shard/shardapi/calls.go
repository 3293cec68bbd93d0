package shardapi

import (
	"cmp"
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// CreateCall is one attempt of a CreateRequest.
type CreateCall struct {
	Attempt model.Attempt
	Request CreateRequest
}

// ChangeCall is one attempt to update, delete or restore a repository.
type ChangeCall struct {
	Attempt     model.Attempt
	Target      Target
	Idempotency *model.Idempotency
	Settings    model.RepoSettings
	// Purges deletes without a restore window.
	Purges bool `msg:",omitempty"`
	// PurgesDeletedID lets a purge end the restore window of Target.ID, which a namespace deletion must keep.
	PurgesDeletedID bool `msg:",omitempty"`
	// SkipsProtected is that of catalog.Command.
	SkipsProtected bool `msg:",omitempty"`
	// RequiresUnwritten is that of catalog.Command. From cluster version 4, such a deletion has no restore window.
	RequiresUnwritten bool `msg:",omitempty"`
}

// PushCall is one attempt of a PushRequest. Upload is set if the pack was spooled.
type PushCall struct {
	Attempt model.Attempt
	Request PushRequest
	Upload  uint64
}

// ResolveCall asks for the outcome of an unanswered attempt.
type ResolveCall struct {
	Shard   model.ShardID
	Attempt model.Attempt
}

// WriteResponse is the outcome of an attempt.
type WriteResponse struct {
	// Result is an encoded model.Repository or model.PushResult; empty means the zero value.
	Result []byte
	// Index is a committed log index, the base of later attempts.
	Index uint64
	// Aborted is set by Resolve if the attempt was not and will never be applied.
	Aborted bool
	// IsReplay is set if Result is that of an earlier request with the same idempotency key.
	IsReplay bool `msg:",omitempty"`
}

// UploadResponse names a spooled pack that the leader has validated and replicated.
type UploadResponse struct {
	Upload      uint64
	UnpackError string
}

// AdvertiseCall holds the arguments of Backend.Advertise.
type AdvertiseCall struct {
	// NeedsRunData and KnownRuns are those of actorapi.ListRefsRequest.
	NeedsRunData bool               `msg:"nr,omitempty"`
	KnownRuns    []model.RefRunHash `msg:"kr,omitempty"`

	Target  Target
	ForPush bool
	Client  PushClient `msg:"pc,omitempty"`
	// ProtocolVersion is 0 for protocol v0. Release 679e562 reads its key as a limit on the number of
	// refs, and sends 64 for protocol v2.
	ProtocolVersion int         `msg:"RefLimit"`
	Options         ReadOptions `msg:"ro"`
}

// InitialLeaderCursor is the ReadOptions.LeaderCursor of a gateway's first call to a node.
const InitialLeaderCursor = 1

// ReadOptions selects the model.ReadMetadata of a response. The zero value selects none.
//
//msgp:tuple ReadOptions
type ReadOptions struct {
	// ChecksCondition allows a response that is current only if its condition is met.
	ChecksCondition bool
	// LeaderCursor is the last cursor that the called node has returned to this gateway.
	LeaderCursor uint64
}

// TermReportCall names the shard of GetTermReport.
//
//msgp:tuple TermReportCall
type TermReportCall struct {
	Shard model.ShardID
}

// AdvertiseResponse is an advertisement and a committed log index.
type AdvertiseResponse struct {
	Advertisement Advertisement
	Index         uint64
	// Family and IsElastic describe the repository to the gateway's limiter. An owner of release 679e562 omits them.
	Family    uint64             `msg:"F"`
	IsElastic bool               `msg:"E"`
	Metadata  model.ReadMetadata `msg:"rm"`
}

// FetchCall holds the arguments of Backend.Fetch.
type FetchCall struct {
	Target     Target
	ProtocolV2 bool
	Body       []byte
	// IsFromGit is set if the client is git itself, and no other implementation.
	IsFromGit bool `msg:"g,omitempty"`
	// IsPrewarm is set if the caller sends no pack. The response then has no plan.
	IsPrewarm bool `msg:"p,omitempty"`
	// OmitsPack and ResumedVersion are those of actorapi.FetchRequest.
	OmitsPack      bool                   `msg:",omitempty"`
	ResumedVersion *actorapi.FetchVersion `msg:"rv,omitempty"`
	Options        ReadOptions            `msg:"ro"`
}

// ContentCall holds the arguments of Backend.RequestContent.
type ContentCall struct {
	Target     Target
	RequestURI string
	Body       []byte
}

// EventsCall holds the arguments of Backend.ReadEvents.
type EventsCall struct {
	Target   Target
	AfterSeq uint64
	// StreamID is random, and the same in all calls for one open feed. It is 0 for any other read.
	StreamID uint64 `msg:",omitempty"`
	// SkipsWait returns an empty response instead of waiting for an event. An owner ignores it before cluster version 4.
	SkipsWait bool `msg:",omitempty"`
}

// ListCall holds the arguments of Backend.List for shards that have the same leader.
type ListCall struct {
	Shards []model.ShardID
	Token  model.TokenID
	// TokenFamily is that of Target.
	TokenFamily model.TokenID `msg:",omitzero"`
	Prefix      string
	AfterName   string
	Labels      model.Labels `msg:",omitempty"`
	Limit       int
	// IncludesRestorable is that of ListRequest.
	IncludesRestorable bool `msg:",omitempty"`
	// PageSize, unless it is 0, lets the leader omit the records after the first PageSize of all Shards.
	PageSize int `msg:",omitempty"`
}

// Repositories is a list of records in name order.
type Repositories []*model.Repository

// RepoRates is a list of request rates, highest first.
type RepoRates []RepoRate

// Traffic describes the requests to a set of nodes.
type Traffic struct {
	// NodeCounters holds the result of GetRequestCounters for each node.
	NodeCounters    [][]byte
	HotRepositories RepoRates
}

// RevokeCall holds the arguments of Backend.RevokeToken for one shard.
type RevokeCall struct {
	Shard     model.ShardID
	Token     model.TokenID
	ExpiresAt int64
	// Family, unless it is zero, is that of Token.
	Family model.TokenID `msg:",omitempty"`
	// KeepsDerived, FailsIfKept and IncludesFamily are those of catalog.Revocation.
	KeepsDerived   bool `msg:",omitempty"`
	FailsIfKept    bool `msg:",omitempty"`
	IncludesFamily bool `msg:",omitempty"`
	// Audit is stored only by AuditShard.
	Audit      *model.AuditRecord `msg:",omitempty"`
	AuditShard model.ShardID      `msg:",omitempty"`
}

// RevocationShards is the request and, without Revocation, the response of ListUnrevokedShards.
type RevocationShards struct {
	Revocation RevokeCall
	Shards     []model.ShardID
}

// DerivedTokensCall asks for a page of the tokens that Issuer obtained by forks. The last page is empty.
type DerivedTokensCall struct {
	Issuer, After model.TokenID
}

// TokenIDs is a list of token ids in ascending order.
type TokenIDs []model.TokenID

// IdempotencyRecordCall reads the idempotency record under Idempotency, after recording IdempotencyRecord if Put is set.
type IdempotencyRecordCall struct {
	Name              string
	Idempotency       model.Idempotency
	Put               bool
	IdempotencyRecord []byte `msg:"Receipt"`
	// TokenID and TokenFamily are those of Target.
	TokenID, TokenFamily model.TokenID
	// Audit is stored if IdempotencyRecord is.
	Audit *model.AuditRecord `msg:",omitempty"`
}

// IdempotencyRecordResponse is an idempotency record, if Found.
type IdempotencyRecordResponse struct {
	Found             bool
	IdempotencyRecord []byte `msg:"Receipt"`
}

const maxRepoRates = 10

// KeepHighest sorts the list in place and returns its first elements.
func (r RepoRates) KeepHighest() RepoRates {
	slices.SortFunc(r, func(a, b RepoRate) int {
		return cmp.Or(cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(a.Name, b.Name))
	})
	return r[:min(len(r), maxRepoRates)]
}
