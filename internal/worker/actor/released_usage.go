package actor

import (
	"context"
	"runtime"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/worker/actorapi"
)

// MeasureInherited implements actorapi.MeasureInherited.
func (h *Host) MeasureInherited(ctx context.Context, request *actorapi.ListRefsRequest) (*actorapi.InheritedSizes, error) {
	_, committed, err := h.getVersion(ctx, &request.Repo)
	if err != nil {
		return nil, err
	}
	defer runtime.KeepAlive(committed)
	response, inherited := new(actorapi.InheritedSizes), committed.inherited
	for _, copied := range committed.own.Packs[:committed.own.SearchPack(0)] {
		response.CopiedPackBytes += copied.GetSize()
	}
	for _, opened := range inherited.packs {
		response.InheritedPackBytes += opened.Index.GetPackSize()
	}
	if inherited.lineage.TagList == nil {
		return response, nil
	}
	sourceRefs, err := h.loadAncestorRefs(ctx, inherited, 0, inherited.lineage.RestrictedCount)
	if err != nil {
		return nil, err
	}
	for tag := range committed.refs.Iterate(protocol.TagPrefix) {
		source, _ := sourceRefs.Find(tag.Name)
		if _, isInherited := inherited.refs.Find(tag.Name); source.ID == tag.ID && !isInherited {
			response.KeptTagBytes += int64(quotaBytesPerRef + len(tag.Name))
		}
	}
	return response, nil
}
