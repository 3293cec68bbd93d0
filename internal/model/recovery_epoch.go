package model

import (
	"slices"
	"strconv"

	"gitfleet/api"
)

// RecoveryEpoch names the history of a shard between two forced recoveries. It is the high bits
// of the Raft term, and 0 until the first one. Log indexes and sequence numbers repeat in
// different epochs, so they identify nothing outside the shard's own replicated state.
type RecoveryEpoch uint64

const (
	epochTermBits = 28
	// MaxEpochIncrement bounds the random increment of a forced recovery. Because it is random,
	// two survivors that never heard of each other do not choose the same epoch.
	MaxEpochIncrement = 1 << 20
)

// GetRecoveryEpoch returns the epoch that contains term.
func GetRecoveryEpoch(term uint64) RecoveryEpoch { return RecoveryEpoch(term >> epochTermBits) }

// GetFirstTerm returns the lowest term of the epoch.
func (e RecoveryEpoch) GetFirstTerm() uint64 { return uint64(e) << epochTermBits }

// EpochStart is the first effect that a repository committed in Epoch.
type EpochStart struct {
	Epoch RecoveryEpoch `msg:"e"`
	Seq   uint64        `msg:"s"`
}

// EpochStarts is in ascending order, and omits epoch 0.
type EpochStarts []EpochStart

// FindEpoch returns the epoch in which the effect at seq was committed.
func (s EpochStarts) FindEpoch(seq uint64) RecoveryEpoch {
	for _, start := range slices.Backward(s) {
		if start.Seq <= seq {
			return start.Epoch
		}
	}
	return 0
}

// FormatEventCursor returns the position after the effect at seq in the ref feed of repo.
func (s EpochStarts) FormatEventCursor(repo RepoID, seq uint64) string {
	cursor := api.FormatEventCursor(repo.String(), seq)
	if epoch := s.FindEpoch(seq); epoch != 0 {
		cursor += "-" + strconv.FormatUint(uint64(epoch), 10)
	}
	return cursor
}
