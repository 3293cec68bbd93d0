package model

import "cmp"

// ClusterAuditLog is the AuditRecord.Namespace of the changes that belong to no namespace.
const ClusterAuditLog = ""

// AuditOutcome tells what is known about an audited change.
type AuditOutcome uint8

// Only an operation that takes several log entries has another outcome than AuditApplied.
const (
	AuditApplied AuditOutcome = iota
	AuditStarted
	AuditRefused
	AuditUnknown
)

func (o AuditOutcome) String() string {
	return [...]string{"applied", "started", "refused", "unknown"}[o]
}

// AuditRecord describes a change and who requested it. It needs cluster version 5.
type AuditRecord struct {
	// Namespace selects the audit log. The catalog sets it, RepoName and RepoID for a change of a repository.
	Namespace string `msg:"n,omitempty"`
	RepoName  string `msg:"r,omitempty"`
	RepoID    RepoID `msg:"i,omitzero"`
	// Time is that of the log entry, in Unix milliseconds. The catalog sets it.
	Time    int64        `msg:"t,omitempty"`
	Outcome AuditOutcome `msg:"o,omitempty"`

	Method        string `msg:"m"`
	Path          string `msg:"p"`
	Body          string `msg:"b,omitempty"`
	RequestID     string `msg:"q"`
	ClientAddress string `msg:"a,omitempty"`
	// TokenID is zero for the admin token, and for an expiry, which has no caller.
	TokenID       TokenID `msg:"k,omitzero"`
	TokenLabel    string  `msg:"l,omitempty"`
	IssuedTokenID TokenID `msg:"s,omitzero"`
	// ChargedRepo is the repository of the caller's token, or zero for a namespace token and the admin token.
	ChargedRepo RepoID `msg:"c,omitzero"`
}

// ExpiryMethod is the AuditRecord.Method of an expiry.
const ExpiryMethod = "EXPIRE"

// AuditPosition orders the audit records of all shards. The zero value precedes every record.
type AuditPosition struct {
	// Sequence increases with each record of Shard. It is near the record's time in Unix microseconds.
	Sequence uint64  `msg:"q"`
	Shard    ShardID `msg:"s"`
}

// Compare returns a negative number, zero or a positive number if p precedes, equals or follows other.
func (p AuditPosition) Compare(other AuditPosition) int {
	return cmp.Or(cmp.Compare(p.Sequence, other.Sequence), cmp.Compare(p.Shard, other.Shard))
}
