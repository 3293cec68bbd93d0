package actor

import (
	"bytes"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/worker/actorapi"
)

const (
	// Git names the commit that it checks out in its first want.
	maxTipsPerClone      = 2
	maxCloneRequestBytes = 64 << 10
)

// listClonedTips returns the first wanted commits of a request that was answered with a pack, if it
// starts a history on the client: a clone, or a fetch with a depth. It omits what listRefs advertises anyway.
func listClonedTips(view *View, request *actorapi.FetchRequest) (tips []object.ID) {
	body, root := request.Body, view.State.Lineage.Root
	if view.State.Seq == 0 || len(body) > maxCloneRequestBytes || bytes.Contains(body, []byte("have ")) && !bytes.Contains(body, []byte("deepen ")) {
		return nil
	}
	var parsed protocol.UploadRequest
	if parsed.Parse(body, view.State.Format, request.ProtocolV2) != nil {
		return nil
	}
	for _, id := range parsed.Wants[:min(len(parsed.Wants), maxTipsPerClone)] {
		location, found := view.Store.Find(id)
		if found && view.Store.GetType(location) == object.TypeCommit && (root == nil || id != *root) && !slices.Contains(tips, id) {
			tips = append(tips, id)
		}
	}
	return tips
}
