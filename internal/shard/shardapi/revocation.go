package shardapi

import (
	"context"

	"gitfleet/internal/model"
)

//msgp:ignore RevokingToken PendingAuditError

// RevokingToken describes a token that revokes itself.
type RevokingToken struct {
	Family model.TokenID
	// MayHaveDerived is set if the token has the access to obtain other tokens.
	MayHaveDerived bool
}

// GetFamily returns zero if t is nil.
func (t *RevokingToken) GetFamily() (family model.TokenID) {
	if t != nil {
		family = t.Family
	}
	return family
}

// PendingAuditError is the unknown outcome of a request whose audit record may not be stored yet.
type PendingAuditError struct {
	Err error
	// StoreRecord returns once the request has exactly one record, or its context has ended.
	StoreRecord func(context.Context) error
}

func (e *PendingAuditError) Error() string { return e.Err.Error() }

func (e *PendingAuditError) Unwrap() error { return e.Err }
