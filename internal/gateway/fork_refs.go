package gateway

import (
	"maps"
	"slices"

	"gitfleet/api"
	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

// MaxForkBodyBytes leaves about 200 bytes for each of api.MaxForkRefCount refs.
const MaxForkBodyBytes = 2 << 20

// parseForkRefs checks the fields of input that select refs, and returns input.Refs in name order.
// The actor checks the names and the commits.
func (s *Server) parseForkRefs(input *api.ForkRequest) (refs []model.Ref, _ error) {
	hasStart, hasRefs := input.Ref != "" || input.Commit != "", input.Refs != nil
	switch {
	case hasRefs && (hasStart || input.KeepTags):
		return nil, status.Errorf(status.Invalid, "refs excludes ref, commit and keep_tags: the fork has exactly the listed refs")
	case hasRefs && (len(input.Refs) == 0 || len(input.Refs) > api.MaxForkRefCount):
		return nil, status.Errorf(status.Invalid, "refs has %d names: expected 1 to %d", len(input.Refs), api.MaxForkRefCount)
	case input.KeepTags && !hasStart:
		return nil, status.Errorf(status.Invalid, "keep_tags requires ref or commit: without them the fork would have the whole history")
	case input.ForkPoint != "" && !hasStart && !hasRefs:
		return nil, status.Errorf(status.Invalid, "fork_point requires refs, ref or commit")
	}
	for _, name := range slices.Sorted(maps.Keys(input.Refs)) {
		text, format := input.Refs[name], object.SHA1
		if len(text) == 2*object.SHA256.Size() {
			format = object.SHA256
		}
		id, err := format.ParseID([]byte(text))
		if err != nil {
			return nil, status.Errorf(status.Invalid, "refs: %.200q is %.80q: expected a full commit id", name, text)
		}
		refs = append(refs, model.Ref{Name: name, ID: id})
	}
	return refs, nil
}
