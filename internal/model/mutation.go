package model

// Attempt identifies one transmission of a write. A gateway never sends an attempt twice:
// without an answer it resolves the attempt, which finds its result or aborts it.
//
//msgp:tuple Attempt
type Attempt struct {
	Nonce uint64
	// BaseIndex is a log index of the shard that was committed before the attempt was sent.
	BaseIndex uint64
}

// Idempotency identifies a mutation that carries an Idempotency-Key.
type Idempotency struct {
	// Key is a hash of the header and the caller's identity.
	Key [16]byte `msg:"k"`
	// Fingerprint is a hash of the request. Reusing Key with another one is a Conflict.
	Fingerprint [16]byte `msg:"f"`
	// ChargedToken is the repository token whose limit the record counts against. The owner sets it, from cluster version 4.
	ChargedToken TokenID `msg:"t,omitzero"`
	// ExpectedID is the request's api.RepositoryIDHeader, from cluster version 4. Reusing Key with another nonzero one is a Conflict.
	// Fingerprint omits it, because a gateway of an earlier release must compute the same Fingerprint.
	ExpectedID RepoID `msg:"x,omitzero"`
}

// RepoSettings lists the properties to change; nil leaves one as it is.
type RepoSettings struct {
	// TTLSeconds counts from now; 0 removes the expiry.
	TTLSeconds    *int64       `msg:"t,omitempty"`
	DefaultBranch *string      `msg:"b,omitempty"`
	ReadOnly      *bool        `msg:"r,omitempty"`
	DenyForcePush *bool        `msg:"d,omitempty"`
	Labels        *Labels      `msg:"l,omitempty"`
	MaxBytes      *int64       `msg:"m,omitempty"`
	Landing       *LandingMode `msg:"LM,omitempty"`
	LFSMode       *LFSMode     `msg:"LF,omitempty"`
	// Label excludes Labels. It is set from cluster version 5.
	Label *LabelChange `msg:"LC,omitempty"`
}

// LabelChange sets or removes one label.
type LabelChange struct {
	Key        string `msg:"k"`
	Value      string `msg:"v,omitempty"`
	IsDeletion bool   `msg:"d,omitempty"`
}

// GetTTLSeconds returns 0 if TTLSeconds is nil.
func (s *RepoSettings) GetTTLSeconds() int64 {
	if s.TTLSeconds == nil {
		return 0
	}
	return *s.TTLSeconds
}
