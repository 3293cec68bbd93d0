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
	// EventRepoCreated, EventRepoDeleted and EventRepoExpired carry a RefEvent without updates. Only the feed
	// of a namespace has them, and only if its parameter types names them.
	EventRepoCreated = "repo_created"
	EventRepoDeleted = "repo_deleted"
	EventRepoExpired = "repo_expired"
	// EventProgress has only a cursor, which follows events that a filter has omitted.
	EventProgress = "progress"
	// EventFailure carries an ErrorResponse and ends the stream.
	EventFailure = "failure"
)

// MaxPartitionCount bounds N in the parameter partition=I/N of a namespace's feed.
const MaxPartitionCount = 1024

// FirstEventCursor is the position before the first event of a repository, or before the oldest
// retained event of a namespace.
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
	Ref string `json:"ref"`
	// RefBase64 is the exact name if that is not UTF-8.
	RefBase64 string     `json:"ref_base64,omitempty"`
	Old       NullString `json:"old"`
	New       NullString `json:"new"`
	// Forced is set if a tag was moved, or New does not descend from Old.
	Forced bool `json:"forced"`
	// TokenID and TokenLabel are those of the pusher. TokenID is empty for a push before cluster version 3,
	// and for the first refs of a restricted fork that an earlier release created.
	TokenID    string `json:"token_id,omitempty"`
	TokenLabel string `json:"token_label,omitempty"`
}

// RefEvent lists, in order, ref updates that were committed together.
type RefEvent struct {
	Cursor  string      `json:"cursor"`
	Time    time.Time   `json:"time,omitzero"`
	Updates []RefUpdate `json:"updates,omitempty"`
	// The other fields are set only in the feed of a namespace.
	Type   string `json:"type,omitempty"`
	Repo   string `json:"repo,omitempty"`
	RepoID string `json:"repo_id,omitempty"`
	// Labels has those of the repository at the time of the event.
	Labels map[string]string `json:"labels,omitzero"`
	// Truncated is set, and Updates is empty, for a very large push that the repository's own feed no longer has.
	Truncated bool `json:"truncated,omitempty"`
}
