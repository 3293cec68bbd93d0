package uploadpack

import (
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
)

// StoredPush is an accepted pack for which revwalk.IsCommitDiff was true. Parent is the
// only parent of Commit.
type StoredPush struct {
	Commit, Parent object.ID
	Pack           []byte
}

// ServeStoredPushes answers a request without reading any object, if a chain of pushes leads
// from one of its haves to its only want. Any other request, valid or not, needs Serve.
//
// pushes belong to one repository and are ordered oldest first. No annotated tag may name
// one of their objects, because include-tag would have to add it.
func ServeStoredPushes(pushes []StoredPush, format object.Format, body []byte, protocolV2 bool) (response Response, isServed bool) {
	if len(pushes) == 0 || len(body) > maxPooledRequestBytes {
		return Response{}, false
	}
	e := exchanges.Get().(*exchange)
	defer e.release()
	if e.request.Parse(body, format, protocolV2) != nil || !acceptsStoredPushes(&e.request) {
		return Response{}, false
	}
	plan, have := planStoredPushes(pushes, &e.request)
	if plan == nil {
		return Response{}, false
	}
	e.common, e.isKnownReady = append(e.common, have), true
	e.response.Prefix = make([]byte, 0, usualPrefixBytes)
	if sendsPack, err := e.negotiate(); err != nil || !sendsPack {
		return Response{}, false
	}
	e.setPlan(plan)
	return e.response, true
}

// acceptsStoredPushes reports whether request is for all of one commit, in any pack that Git pushes.
func acceptsStoredPushes(request *protocol.UploadRequest) bool {
	differsFromFirst := func(want object.ID) bool { return want != request.Wants[0] }
	return request.Command == protocol.FetchCommand && len(request.Wants) > 0 && !slices.ContainsFunc(request.Wants, differsFromFirst) &&
		request.ThinPack && request.OffsetDelta && !request.Deepen.IsRequested() && request.Filter.Kind == protocol.NoFilter
}

// planStoredPushes concatenates the entries of the pushes after have, up to the want. The plan is
// nil if they form no such chain. Each object was new when it was pushed, so none is sent twice.
func planStoredPushes(pushes []StoredPush, request *protocol.UploadRequest) (plan *model.Plan, have object.ID) {
	plan = &model.Plan{Format: request.Format}
	commit := request.Wants[0]
	if slices.Contains(request.Haves, commit) {
		return nil, have
	}
	for _, push := range slices.Backward(pushes) {
		if push.Commit != commit {
			continue
		}
		objectCount, err := pack.ParseHeader(push.Pack)
		if err != nil || slices.Contains(request.Shallows, commit) {
			break
		}
		plan.ObjectCount += objectCount
		plan.Segments = slices.Insert(plan.Segments, 0, model.Segment{Inline: push.Pack[pack.HeaderSize : len(push.Pack)-request.Format.Size()]})
		if commit = push.Parent; slices.Contains(request.Haves, commit) {
			return plan, commit
		}
	}
	return nil, have
}
