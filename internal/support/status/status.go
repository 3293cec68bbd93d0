// Package status defines the one error type that crosses process boundaries.
// The gateway maps its codes to HTTP and Git responses.
package status

import (
	"errors"
	"fmt"
)

//go:generate go tool msgp -io=false -tests=false

// Code classifies an error. Public codes appear in REST error bodies.
type Code string

// Public codes.
const (
	Invalid         Code = "invalid"
	Unauthenticated Code = "unauthenticated"
	Forbidden       Code = "forbidden"
	NotFound        Code = "not_found"
	NameExists      Code = "name_exists"
	Conflict        Code = "conflict"
	LimitExceeded   Code = "limit_exceeded"
	// Overloaded and Unavailable guarantee that the request was not applied.
	Overloaded  Code = "overloaded"
	Unavailable Code = "unavailable"
	// OutcomeUnknown means that a request was sent and may or may not have been applied.
	OutcomeUnknown Code = "outcome_unknown"
	Internal       Code = "internal"
)

// Codes that are handled inside the cluster. None of them applied the request.
const (
	// NotLeader asks the caller to try Error.Leader or another replica.
	NotLeader Code = "not_leader"
	// AttemptExpired asks the caller for a new attempt based on Error.Index.
	AttemptExpired Code = "attempt_expired"
	// Queued asks a gateway to wait for the turn of its client, and then to repeat the read.
	Queued Code = "queued"
	// NeedsExclusive asks the worker pool to repeat the call in an exclusive worker.
	NeedsExclusive Code = "needs_exclusive"
	// ActorTooLarge and LineageTooLarge are NeedsExclusive for every call of the repository,
	// because of its own layer and of its inherited layers.
	ActorTooLarge   Code = "actor_too_large"
	LineageTooLarge Code = "lineage_too_large"
	// Corrupt reports a damaged or missing local database, which a peer can replace.
	Corrupt Code = "corrupt"
	// Inconsistent reports that an actor has discarded a result which would have lost data.
	Inconsistent Code = "inconsistent"
	// SnapshotLost reports that a shard's leader does not retain a requested layer.
	SnapshotLost Code = "snapshot_lost"
)

// Error is an error with a code.
type Error struct {
	Code    Code
	Message string
	// Leader is the node id of the presumed leader for NotLeader, that of a leader with too
	// many requests for Overloaded, or 0.
	Leader uint64
	// Index is the shard's applied index for AttemptExpired.
	Index uint64
	// IsNodeFault is set for Unavailable if the node refuses everything because it makes no progress.
	IsNodeFault bool `msg:",omitempty"`
}

func (e *Error) Error() string { return e.Message }

// Errorf returns an *Error with a formatted message.
func Errorf(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

// Convert returns a non-nil err as an *Error with the complete message of err.
// An error that wraps no *Error has the code Internal.
func Convert(err error) *Error {
	converted := Error{Code: Internal}
	if wrapped, ok := errors.AsType[*Error](err); ok {
		converted = *wrapped
	}
	converted.Message = err.Error()
	return &converted
}

// GetCode returns the code of err, or the empty code if err is nil.
func GetCode(err error) Code {
	if err == nil {
		return ""
	}
	if wrapped, ok := errors.AsType[*Error](err); ok {
		return wrapped.Code
	}
	return Internal
}

// IsRefusal reports whether err, which may be nil, guarantees that its request was not applied.
func IsRefusal(err error) bool {
	code := GetCode(err)
	return err != nil && code != OutcomeUnknown && code != Internal
}

// MarkOutcomeUnknown returns a non-nil err as the error of a request that may have been applied before it failed.
func MarkOutcomeUnknown(err error) error {
	if GetCode(err) == OutcomeUnknown {
		return err
	}
	return Errorf(OutcomeUnknown, "the request may have been applied; a later step failed with %s: %v", GetCode(err), err)
}
