package api

import (
	"strconv"
	"time"
)

// The event types of the ref feed.
const (
	// EventReady is the first event of a stream. Its data is a RefEvent without updates.
	EventReady = "ready"
	// EventRefUpdate carries a RefEvent.
	EventRefUpdate = "ref_update"
	// EventFailure carries an ErrorResponse and ends the stream.
	EventFailure = "failure"
)

// FirstEventCursor is the position before the first event of any repository.
const FirstEventCursor = "0"

// CursorPrefix is the format version that starts every cursor. Clients treat cursors as opaque.
const CursorPrefix = "1~"

// FormatEventCursor returns the position after the repository's sequence number seq. It
// contains the repository id so that it cannot continue in another repository of the same name.
func FormatEventCursor(repositoryID string, seq uint64) string {
	return CursorPrefix + repositoryID + "-" + strconv.FormatUint(seq, 10)
}

// RefUpdate is a change of one ref. Old is empty for a creation and New for a deletion.
type RefUpdate struct {
	Ref string     `json:"ref"`
	Old NullString `json:"old"`
	New NullString `json:"new"`
}

// RefEvent lists, in order, ref updates that were committed together.
type RefEvent struct {
	Cursor  string      `json:"cursor"`
	Time    time.Time   `json:"time,omitzero"`
	Updates []RefUpdate `json:"updates,omitempty"`
}
