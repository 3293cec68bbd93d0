package housekeeping

import (
	"slices"
	"time"

	"gitfleet/internal/model"
)

const (
	// RecentVersionCount is the number of newest versions that stay readable without a pin,
	// for requests that were routed before the checkpoint began.
	RecentVersionCount = 16
	// A ref event is kept until RetainedEventCount newer ones, or RetainedEventBytes of them, are stored.
	RetainedEventCount = 10_000
	RetainedEventBytes = 8 << 20
	// It is also kept until one that is RetainedEventAge newer is stored, within ComputeMaxEventDatabaseBytes.
	RetainedEventAge = 10 * time.Minute
	// A database is pruned for its unused versions alone once they are at least one in
	// pinsPerUnusedVersion of the pinned ones, because pruning reads the rows of all versions.
	pinsPerUnusedVersion = 4
)

// GetOldestCursor returns the seq up to which RetainedEventCount lets a database at latestSeq remove events.
func GetOldestCursor(latestSeq uint64) uint64 { return latestSeq - min(latestSeq, RetainedEventCount) }

// ComputeMaxEventDatabaseBytes returns the size up to which a database keeps events for their age alone. Events count
// against no quota, so it depends on packBytes, the size of the repository.
func ComputeMaxEventDatabaseBytes(packBytes int64) int64 { return min(2*packBytes, 1<<30) }

// Retention is the set of versions that a checkpoint keeps in a database.
type Retention struct {
	// PinnedSeqs is sorted.
	PinnedSeqs []uint64
	// LastSeq is the checkpoint's last effect. The database may be further ahead, and
	// PinnedSeqs says nothing about those later versions.
	LastSeq uint64
	// Collected is model.RepoState.Collected, possibly of a version after LastSeq.
	Collected model.CollectedVersions
}

// GetFirstRecentSeq returns the oldest version that is kept without a pin.
func (r Retention) GetFirstRecentSeq() uint64 {
	seq := r.LastSeq - min(r.LastSeq, RecentVersionCount-1)
	if r.Collected.End <= r.LastSeq {
		return max(seq, r.Collected.End)
	}
	return seq
}

// Contains reports whether the version at seq is kept.
func (r Retention) Contains(seq uint64) bool {
	_, isPinned := slices.BinarySearch(r.PinnedSeqs, seq)
	return isPinned || seq >= r.GetFirstRecentSeq()
}

// NeedsErasure reports whether a database whose tables have the versions storedSeqs may hold collected
// objects that no kept version has. Its file must then be rewritten without their bytes. A pin in
// Collected does not rule that out, because its version may have the objects of only one of several collections.
func (r Retention) NeedsErasure(storedSeqs []uint64) bool {
	if r.Collected.End == 0 || r.Collected.End > r.LastSeq {
		return false
	}
	isErasable := func(seq uint64) bool { return r.Collected.Contains(seq) && !r.Contains(seq) }
	return len(storedSeqs) == 0 || storedSeqs[len(storedSeqs)-1] < r.Collected.End || slices.ContainsFunc(storedSeqs, isErasable)
}

// NeedsPruning reports whether such a database is worth a checkpoint that only removes versions.
func (r Retention) NeedsPruning(storedSeqs []uint64) bool {
	if r.NeedsErasure(storedSeqs) {
		return true
	}
	unusedCount := len(slices.DeleteFunc(slices.Clone(storedSeqs), r.Contains))
	return unusedCount > 0 && unusedCount*pinsPerUnusedVersion >= len(r.PinnedSeqs)
}
