package content

import (
	"strings"

	"gitfleet/api"
	"gitfleet/internal/support/status"
)

func (r *request) sendRefs() error {
	position, err := r.parseCursor()
	if err != nil {
		return err
	}
	prefix := r.query.Get("prefix")
	if !strings.HasPrefix(prefix, "refs/") && !strings.HasPrefix("refs/", prefix) {
		return status.Errorf(status.Invalid, `prefix %.100q can match no ref: expected a full name such as "refs/heads/"`, prefix)
	}
	page := api.RefList{Refs: []api.Ref{}, EventCursor: r.view.State.Epochs.FormatEventCursor(r.view.State.ID, r.view.State.Seq)}
	for ref := range r.view.Refs.IterateFrom(max(prefix, string(position.After)+"\x00")) {
		if !strings.HasPrefix(ref.Name, prefix) {
			break
		}
		if len(page.Refs) == r.limit {
			page.NextCursor = cursor{After: []byte(page.Refs[r.limit-1].Name)}.encode()
			break
		}
		if err := r.chargeItem(len(ref.Name)); err != nil {
			return err
		}
		page.Refs = append(page.Refs, api.Ref{Name: ref.Name, NameBase64: api.EncodeUnlessUTF8(ref.Name), ID: ref.ID.String(), Peeled: ref.Peeled.String()})
	}
	return r.sendJSON(page)
}
