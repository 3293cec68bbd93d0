package content

import (
	"encoding/base64"
	"encoding/json"
	"strings"

	"gitfleet/api"
	"gitfleet/internal/support/status"
)

// cursor is the position of the next page. It fixes the commits that the first page resolved,
// so the pages stay consistent while refs move.
type cursor struct {
	Commit    string `json:"c,omitempty"`
	Base      string `json:"b,omitempty"`
	MergeBase string `json:"m,omitempty"`
	// Skip counts the items of earlier pages. After is the name of the last one, which may not be UTF-8.
	Skip  int    `json:"s,omitempty"`
	After []byte `json:"a,omitempty"`
	// Queue and Listed are the state of a logWalk, as concatenated commit ids. Skip counts from there.
	Queue  []byte `json:"q,omitempty"`
	Listed []byte `json:"l,omitempty"`
}

func (c cursor) encode() api.NullString {
	encoded, _ := json.Marshal(c) // Strings, integers and bytes always encode.
	return api.NullString(api.CursorPrefix + base64.RawURLEncoding.EncodeToString(encoded))
}

// parseCursor returns the zero cursor for the first page.
func (r *request) parseCursor() (position cursor, err error) {
	text := r.query.Get("cursor")
	if text == "" {
		return position, nil
	}
	encoded, isKnownVersion := strings.CutPrefix(text, api.CursorPrefix)
	decoded, err := base64.RawURLEncoding.DecodeString(encoded)
	if !isKnownVersion || err != nil || json.Unmarshal(decoded, &position) != nil || position.Skip < 0 {
		return position, status.Errorf(status.Invalid, "cursor %.80q is not a next_cursor of this endpoint", text)
	}
	return position, nil
}
