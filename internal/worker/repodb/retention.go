package repodb

import (
	"slices"

	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

const (
	// RecentVersionCount is the number of newest versions that stay readable without a pin,
	// for requests that were routed before the checkpoint began.
	RecentVersionCount = 16
	// RetainedEventCount is the number of newest effects whose ref events are kept.
	RetainedEventCount = 10_000
	// A database is rewritten for its unused versions once they are at least one in
	// pinsPerUnusedVersion of the pinned ones. So the copies add up to a multiple of its size.
	pinsPerUnusedVersion = 4
)

// getOldestCursor returns the seq after which a database at latestSeq has every event.
func getOldestCursor(latestSeq uint64) uint64 { return latestSeq - min(latestSeq, RetainedEventCount) }

// retention is the set of versions that a checkpoint keeps.
type retention struct {
	// pinnedSeqs is sorted.
	pinnedSeqs []uint64
	// lastSeq is the checkpoint's last effect. The database may be further ahead, and
	// pinnedSeqs says nothing about those later versions.
	lastSeq uint64
}

func (r retention) getFirstRecentSeq() uint64 {
	return r.lastSeq - min(r.lastSeq, RecentVersionCount-1)
}

func (r retention) contains(seq uint64) bool {
	_, isPinned := slices.BinarySearch(r.pinnedSeqs, seq)
	return isPinned || seq >= r.getFirstRecentSeq()
}

// NeedsPruning reports whether a Checkpoint without effects after stored.Seq would remove enough versions.
func NeedsPruning(dataDirectory string, stored model.Snapshot, pinnedSeqs []uint64) (bool, error) {
	kept, unusedCount := retention{pinnedSeqs: pinnedSeqs, lastSeq: stored.Seq}, 0
	if kept.getFirstRecentSeq() <= 1 {
		return false, nil
	}
	err := withReader(dataDirectory, stored.Repo, stored.Seq, func(r *reader) error {
		// The recent versions of the tables stay until the journal is full, with or without a pin.
		kept.lastSeq = min(kept.lastSeq, r.getTableSeq())
		return r.pages.ScanTable(versionsRootPage, func(row *sqlitefile.Row) error {
			if !kept.contains(uint64(row.ID)) {
				unusedCount++
			}
			return nil
		})
	})
	return unusedCount > 0 && unusedCount*pinsPerUnusedVersion >= len(pinnedSeqs), err
}

// pruneVersions deletes the versions that kept does not contain and the rows that only they
// could see. The commit then truncates the file, because of auto_vacuum.
func (db *database) pruneVersions(kept retention) error {
	firstRecentSeq := kept.getFirstRecentSeq()
	if firstRecentSeq <= 1 {
		return nil
	}
	pinCount, _ := slices.BinarySearch(kept.pinnedSeqs, firstRecentSeq)
	previousSeq := uint64(0)
	for _, seq := range append(kept.pinnedSeqs[:pinCount:pinCount], firstRecentSeq) {
		if seq > previousSeq+1 {
			if _, err := db.executeStatement(`DELETE FROM versions WHERE seq > ? AND seq < ?`, int64(previousSeq), int64(seq)); err != nil {
				return err
			}
		}
		previousSeq = seq
	}
	const isUnused = ` WHERE retired_seq <= ? AND NOT EXISTS (SELECT 1 FROM versions WHERE seq >= added_seq AND seq < retired_seq)`
	for _, text := range [...]string{`DELETE FROM refs` + isUnused, `DELETE FROM packs` + isUnused} {
		if _, err := db.executeStatement(text, int64(firstRecentSeq)); err != nil {
			return err
		}
	}
	if err := db.pruneChunks(); err != nil {
		return err
	}
	_, err := db.executeStatement(`DELETE FROM events WHERE seq <= ?`, int64(getOldestCursor(kept.lastSeq)))
	return err
}
