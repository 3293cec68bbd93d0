package repodb

import "slices"

const (
	// RecentVersionCount is the number of newest versions that stay readable without a pin,
	// for requests that were routed before the checkpoint began.
	RecentVersionCount = 16
	// RetainedEventCount is the number of newest effects whose ref events are kept.
	RetainedEventCount = 10_000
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
