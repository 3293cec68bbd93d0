package uploadpack

import (
	"context"
	"math"
	"slices"

	"gitfleet/internal/git/object"
	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/model"
)

// StoredPush is an accepted pack for which revwalk.IsCommitDiff was true. Parent is the
// only parent of Commit.
type StoredPush struct {
	Commit, Parent object.ID
	// Index is the encoded index of Pack.
	Pack, Index []byte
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
	chain, have := findPushChain(pushes, &e.request)
	if chain == nil {
		return Response{}, false
	}
	plan, err := e.planPushChain(chain)
	if err != nil {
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

// findPushChain returns the pushes after have, up to the want and oldest first, or nil if they form no such chain.
func findPushChain(pushes []StoredPush, request *protocol.UploadRequest) (chain []*odb.Pack, have object.ID) {
	commit := request.Wants[0]
	if slices.Contains(request.Haves, commit) {
		return nil, have
	}
	for _, push := range slices.Backward(pushes) {
		if push.Commit != commit {
			continue
		}
		index, err := pack.ParseIndex(push.Index)
		if err != nil || slices.Contains(request.Shallows, commit) || hasEmptyDelta(index) {
			break
		}
		chain = slices.Insert(chain, 0, odb.NewPack(index, pack.Bytes(push.Pack)))
		if commit = push.Parent; slices.Contains(request.Haves, commit) {
			return chain, commit
		}
	}
	return nil, have
}

// chainLimits keeps every byte of a plan inline, so it needs no environment.
var chainLimits = planLimits{inlineBytes: math.MaxInt, segmentCount: math.MaxInt}

// chainCache holds no object, because no entry of a chain is rebuilt.
var chainCache = odb.NewCache(0, "")

// planPushChain writes all entries of chain. Each object was new when it was pushed, so none is
// sent twice, and the client has every delta base that is not in chain.
func (e *exchange) planPushChain(chain []*odb.Pack) (*model.Plan, error) {
	if index := chain[0].Index; len(chain) == 1 && !hasInternalRefDelta(index) { // The usual fetch.
		entries := chain[0].Data.(pack.Bytes)[pack.HeaderSize:index.GetOffset(index.Len())]
		return &model.Plan{Format: e.request.Format, ObjectCount: index.Len(), Segments: []model.Segment{{Inline: entries}}}, nil
	}
	store, objects := odb.NewStore(e.request.Format, chainCache, chain), &e.selection.Objects
	var packBytes int64
	for packIndex, stored := range chain {
		packBytes += stored.Index.GetPackSize()
		for position := range stored.Index.Len() {
			objects.Add(odb.Location{Pack: packIndex, Position: position})
		}
	}
	writer := &entryWriter{
		segmentWriter: segmentWriter{
			walker: revwalk.NewWalker(store, revwalk.NewContextMonitor(context.Background())), packs: chain, limits: chainLimits,
			segments: []model.Segment{{Inline: make([]byte, 0, packBytes)}},
		},
		store:              store,
		allowsOffsetDeltas: true,
		isThinBase:         func(odb.Location) bool { return true },
	}
	if err := writer.addObjects(objects, nil); err != nil {
		return nil, err
	}
	_, err := writer.finishSegments()
	return &model.Plan{Format: e.request.Format, ObjectCount: writer.entryCount, Segments: writer.segments}, err
}

func hasInternalRefDelta(index *pack.Index) bool {
	for position := range index.Len() {
		if entry := index.GetEntry(position); entry.Kind == pack.RefDelta && !index.IsExternal(entry.Base) {
			return true
		}
	}
	return false
}

func hasEmptyDelta(index *pack.Index) bool {
	for position := range index.Len() {
		if isEmptyDelta(index.GetEntry(position)) {
			return true
		}
	}
	return false
}
