package model

// RefRunHash is the SHA-256 of RefRun.Data.
type RefRunHash [32]byte

// RefRun is an immutable sorted part of a repository's refs, in the encoding of package layer.
// Successive versions of a repository, and its forks, have their large runs in common.
//
//msgp:tuple RefRun
type RefRun struct {
	// Hash is zero for a small run. Data is empty if the receiver may have cached it.
	Hash RefRunHash
	Data string
}
