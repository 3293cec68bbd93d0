package actor

import (
	"context"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/worker/actorapi"
)

// MeasureKeptTags implements actorapi.MeasureKeptTags.
func (h *Host) MeasureKeptTags(ctx context.Context, request *actorapi.ListRefsRequest) (*actorapi.KeptTagsResponse, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	inherited := committed.inherited
	sourceRefs, err := h.loadAncestorRefs(ctx, inherited, 0, inherited.lineage.RestrictedCount)
	if err != nil {
		return nil, err
	}
	response := new(actorapi.KeptTagsResponse)
	for tag := range committed.refs.Iterate(protocol.TagPrefix) {
		source, _ := sourceRefs.Find(tag.Name)
		if _, isInherited := inherited.refs.Find(tag.Name); source.ID == tag.ID && !isInherited {
			response.RefBytes += int64(quotaBytesPerRef + len(tag.Name))
		}
	}
	return response, nil
}
