package repodb

import (
	"cmp"
	"sort"

	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/repodb/sqlitefile"
)

// A surplus event precedes the oldest cursor, and is kept only because it is recent. The bounds in count and bytes
// hold seconds of a busy repository's events. Surplus events are consecutive, and no stored field describes them.
// See journal/design/surplus-events.md.

// maxMeasuredSurplusCount bounds the rows whose sizes shouldOmitEvents reads.
const maxMeasuredSurplusCount = 1000

// findFirstCursor returns the seq after which the tables have every event, surplus ones included.
func (r *reader) findFirstCursor(latestSeq uint64) (cursor uint64, err error) {
	if cursor, err = r.findOldestCursor(latestSeq); cursor == 0 || err != nil {
		return cursor, err
	}
	err = r.pages.ScanTableFrom(eventsRootPage, 1, func(row *sqlitefile.Row) error {
		cursor = min(cursor, uint64(row.ID-1))
		return sqlitefile.ErrStop
	})
	return cursor, err
}

// shouldOmitEvents reports whether verifying the other tables before and after an update reads less than
// verifying all tables once. firstCursor is the result of findFirstCursor.
func (r *reader) shouldOmitEvents(firstCursor uint64) (bool, error) {
	oldestCursor, err := r.findOldestCursor(r.getTableSeq())
	if err != nil || firstCursor >= oldestCursor {
		return false, err
	}
	if oldestCursor-firstCursor > maxMeasuredSurplusCount {
		return true, nil
	}
	var eventBytes int64
	err = r.pages.ScanTableFrom(eventsRootPage, 1, func(row *sqlitefile.Row) error {
		eventBytes += row.GetSize()
		return nil
	})
	return eventBytes > r.image.GetSize()-eventBytes, err
}

// findLastExpiredEvent returns the seq up to which update deletes the events. It is at most oldestCursor.
func (db *database) findLastExpiredEvent(update *tableUpdate, oldestCursor uint64) (uint64, error) {
	firstCursor := update.firstCursor
	if firstCursor >= oldestCursor || update.maxSurplusDatabaseBytes == 0 {
		return oldestCursor, nil
	}
	size, err := db.queryNumber(`SELECT page_count * page_size FROM pragma_page_count, pragma_page_size`)
	if int64(size) > update.maxSurplusDatabaseBytes {
		firstCursor += (oldestCursor - firstCursor + 1) / 2
	}
	readEvent := func(seq uint64) (event model.RefEvent) {
		record, readErr := db.queryText(`SELECT record FROM events WHERE seq = ?`, int64(seq))
		err = cmp.Or(err, readErr, db.decodeRecord([]byte(record), &event))
		return event
	}
	// The newest event stands for the present, so every replica keeps the same ones whatever its clock says.
	minTime := readEvent(update.version.Summary.Seq+uint64(len(update.effects))).Time - housekeeping.RetainedEventAge.Milliseconds()
	// The bounds need not ascend. The search ends after an event that is certainly old, and so is every earlier one.
	expiredCount := sort.Search(int(oldestCursor-firstCursor), func(index int) bool {
		event := readEvent(firstCursor + uint64(index) + 1)
		return event.Time+event.TimeError >= minTime
	})
	return firstCursor + uint64(expiredCount), err
}
