package shardapi

import (
	"context"
	"net/http"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/actorapi"
)

// Backend routes requests to repository owners and hides failovers. Every read is
// linearizable. Errors carry a public status.Code.
type Backend interface {
	Create(ctx context.Context, request *CreateRequest) (*model.Repository, error)
	Get(ctx context.Context, target Target) (*model.Repository, error)
	CollectGarbage(ctx context.Context, call CollectCall) (*CollectResponse, error)
	GetPlacement(ctx context.Context, target Target) (*Placement, error)
	Update(ctx context.Context, target Target, settings model.RepoSettings, idempotency *model.Idempotency) (*model.Repository, error)
	Delete(ctx context.Context, target Target, idempotency *model.Idempotency) error
	// Purge is Delete without a restore window. If no live repository has the name, it ends the window of the newest deleted one.
	Purge(ctx context.Context, target Target, idempotency *model.Idempotency) error
	// DeleteWithOptions is the general form of Delete and Purge. It sets call.Attempt itself.
	DeleteWithOptions(ctx context.Context, call ChangeCall) error
	// Restore makes the newest restorable repository with the name of target live again.
	Restore(ctx context.Context, target Target, ttlSeconds int64, idempotency *model.Idempotency) (*model.Repository, error)
	List(ctx context.Context, request ListRequest) (*ListPage, error)
	ListForks(ctx context.Context, call ListForksCall) (*ForkPage, error)
	// SearchObjects takes names of any shards. It reports those of a shard that fails as unsearched.
	SearchObjects(ctx context.Context, call ObjectSearchCall) ObjectSearchResult
	GetUsage(ctx context.Context, call *UsageCall) (Usage, error)
	// DeleteNamespace may be repeated. With an error, the result has what is known to be done.
	DeleteNamespace(ctx context.Context, call *DeletionCall) (DeletionResult, error)

	// Advertise lists the refs, unless protocolVersion is 2. With pushClient, which is nil for a fetch, it refuses a
	// read-only repository and a full disk.
	Advertise(ctx context.Context, target Target, pushClient *PushClient, protocolVersion int) (*Advertisement, error)
	// Fetch answers a git-upload-pack request. It sets call.Options itself.
	Fetch(ctx context.Context, call FetchCall) (*actorapi.FetchResponse, error)
	// WaitForTurn follows a read that has failed with ErrQueued.
	WaitForTurn(ctx context.Context, call TurnCall)
	Push(ctx context.Context, request *PushRequest) (*model.PushResult, error)
	// ResolvePush returns the encoded model.PushResult of an attempt from an AttemptSource, or ensures that it is never applied.
	ResolvePush(ctx context.Context, target Target, attempt model.Attempt) (result []byte, isApplied bool, err error)
	// ReadEvents returns the ref events after call.AfterSeq, waiting a few seconds for the first. With Target.ID it
	// also returns the remaining events of a repository that is in its restore window, and then NotFound.
	ReadEvents(ctx context.Context, call EventsCall) (*actorapi.EventsResponse, error)
	// ReadFeed reads the ref events of a namespace.
	ReadFeed(ctx context.Context, call *FeedCall) (*FeedPage, error)
	// RequestContent sends an HTTP request to the content handler of the repository's actor and
	// returns its streamed response. requestURI is a path and query, such as "/log?ref=main".
	RequestContent(ctx context.Context, target Target, requestURI string, body []byte) (*http.Response, error)

	// CheckToken fails if token, which every shard revokes, has been revoked. It needs one shard with a leader.
	CheckToken(ctx context.Context, token model.TokenID) error
	// RecordPushGrants precedes the issue of a repository token that may push to further repositories.
	RecordPushGrants(ctx context.Context, call *PushGrantsCall) error
	// RevokeToken returns once no node accepts token. The record is kept until expiresAt,
	// in Unix milliseconds. audit, which may be nil, is stored unless an earlier request has made the same change.
	// caller is nil unless token itself asks. The error can be a *PendingAuditError.
	RevokeToken(ctx context.Context, token model.TokenID, expiresAt int64, caller *RevokingToken, audit *model.AuditRecord) error
	// RevokeTokenAndDerived is RevokeToken for token and every token that it obtained, directly or not.
	// With a caller, it fails with status.Unauthenticated after a RevokeToken of token.
	RevokeTokenAndDerived(ctx context.Context, token model.TokenID, expiresAt int64, caller *RevokingToken, audit *model.AuditRecord) error
	// GetIdempotencyRecord returns the record stored under idempotency in the shard of target, or nil.
	// Like PutIdempotencyRecord it refuses a revoked token, and needs no repository.
	GetIdempotencyRecord(ctx context.Context, target Target, idempotency model.Idempotency) ([]byte, error)
	// PutIdempotencyRecord records idempotencyRecord unless one exists, and returns the recorded one.
	PutIdempotencyRecord(ctx context.Context, target Target, idempotency model.Idempotency, idempotencyRecord []byte) ([]byte, error)
	// ReadAuditLog returns the first call.Limit records of all shards. No record is ever added before the last of them.
	ReadAuditLog(ctx context.Context, call ReadAuditCall) (AuditPage, error)
	// AppendAuditRecord stores record once, in any shard that is available. It tries until ctx ends.
	AppendAuditRecord(ctx context.Context, record *model.AuditRecord) error
	// CollectTraffic returns the traffic of those of nodes that answer before ctx ends.
	CollectTraffic(ctx context.Context, nodes []model.NodeID) (Traffic, error)
}
