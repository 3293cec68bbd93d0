package uploadpack

import (
	"gitfleet/internal/git/object"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
)

// responseByteCost accounts for the memory of a response rather than for its CPU time.
const responseByteCost revwalk.Cost = 10

// ServeListRefs answers a short and valid ls-refs request without a store. Any other request needs Serve.
func ServeListRefs(refs protocol.Refs, defaultBranch string, format object.Format, body []byte) (response []byte, isServed bool) {
	if len(body) > maxPooledRequestBytes {
		return nil, false
	}
	e := exchanges.Get().(*exchange)
	defer e.release()
	if e.request.Parse(body, format, true) != nil || e.request.Command != protocol.ListRefsCommand {
		return nil, false
	}
	e.Refs, e.DefaultBranch = refs, defaultBranch
	e.response.Prefix = make([]byte, 0, usualPrefixBytes)
	err := e.listRefs(func(revwalk.Cost) error { return nil })
	return e.response.Prefix, err == nil
}

// listRefs answers the v2 command ls-refs.
func (e *exchange) listRefs(spendCost func(revwalk.Cost) error) (err error) {
	spentBytes := len(e.response.Prefix)
	e.response.Prefix, err = protocol.NewRefListing(&e.request, e.Refs, e.DefaultBranch).AppendTo(e.response.Prefix, func(buffer []byte) ([]byte, error) {
		cost := responseByteCost * revwalk.Cost(len(buffer)-spentBytes)
		spentBytes = len(buffer)
		return buffer, spendCost(cost)
	})
	return err
}

// IsLongListRequest reports whether body is a short and valid ls-refs request that selects more than maxCount of refs.
func IsLongListRequest(refs protocol.Refs, format object.Format, body []byte, maxCount int) bool {
	var request protocol.UploadRequest
	if len(body) > maxPooledRequestBytes || request.Parse(body, format, true) != nil || request.Command != protocol.ListRefsCommand {
		return false
	}
	return protocol.NewRefListing(&request, refs, "").HasMoreRefsThan(maxCount)
}
