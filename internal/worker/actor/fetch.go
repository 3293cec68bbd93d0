package actor

import (
	"bufio"
	"context"

	"github.com/cespare/xxhash/v2"

	"gitfleet/internal/git/odb"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/git/revwalk"
	"gitfleet/internal/git/uploadpack"
	"gitfleet/internal/model"
	"gitfleet/internal/storage/chunkcache"
	"gitfleet/internal/support/budget"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
	"gitfleet/internal/worker/layer"
)

const (
	spoolBufferBytes = 128 << 10
	// spoolBytes covers the buffer and the inline bytes of the plan that needed the spool.
	spoolBytes = 2 << 20
)

var errVersionReplaced = status.Errorf(status.Conflict, "the version of the resumed fetch is no longer readable")

// Fetch implements actorapi.Fetch.
func (h *Host) Fetch(ctx context.Context, request *actorapi.FetchRequest) (*actorapi.FetchResponse, error) {
	if request.ResumedVersion == nil {
		h.AdvanceOvertakenState(ctx, &request.Repo)
	}
	state, err := selectFetchState(request)
	if err != nil {
		return nil, err
	}
	view, err := h.OpenView(ctx, state)
	if code := status.GetCode(err); request.ResumedVersion != nil && (code == status.Unavailable || code == status.Corrupt) {
		return nil, errVersionReplaced // A checkpoint may have pruned that version, or a forced recovery replaced it.
	}
	if err != nil {
		return nil, err
	}
	defer view.Release()
	if request.ProtocolV2 && protocol.IsListRefsRequest(request.Body) &&
		uploadpack.IsLongListRequest(&view.Refs, request.Repo.Format, request.Body, actorapi.MaxCachedRefs) {
		return &actorapi.FetchResponse{IsListDeferred: true}, nil
	}
	environment := &fetchEnvironment{ctx: ctx, host: h, view: view}
	response, err := uploadpack.Serve(uploadpack.Repository{
		Store:          view.Store,
		Visibility:     view.Visibility,
		Refs:           &view.Refs,
		DefaultBranch:  request.Repo.DefaultBranch,
		RebuiltEntries: h.derived.rebuiltEntries,
	}, environment, uploadpack.Request{Body: request.Body, ProtocolV2: request.ProtocolV2, OmitsPack: request.OmitsPack})
	if err != nil {
		return nil, err
	}
	result := &actorapi.FetchResponse{Prefix: response.Prefix, Plan: response.Plan, SideBand: response.SideBand}
	if response.Plan != nil {
		result.ClonedTips = selectClonedTips(view, response.FirstWants)
		if len(response.Plan.Extents) > 0 {
			result.Version = &actorapi.FetchVersion{LayerID: state.GetLayerID(), LineageDigest: computeLineageDigest(&state.Lineage)}
		}
	}
	return result, nil
}

// selectFetchState returns request.Repo, at request.ResumedVersion if that is set. It refuses a version that may have collected objects.
func selectFetchState(request *actorapi.FetchRequest) (*model.RepoState, error) {
	if request.ResumedVersion == nil {
		return &request.Repo, nil
	}
	state, resumed := request.Repo, request.ResumedVersion.LayerID
	if resumed.Repo != state.ID || resumed.Seq > state.Seq || resumed.Seq < state.Collected.End || request.ResumedVersion.LineageDigest != computeLineageDigest(&state.Lineage) {
		return nil, errVersionReplaced
	}
	state.Seq, state.EffectID = resumed.Seq, resumed.EffectID
	return &state, nil
}

func computeLineageDigest(lineage *model.Lineage) uint64 { return xxhash.Sum64(layer.Encode(lineage)) }

// fetchEnvironment is the uploadpack.Environment of one call.
type fetchEnvironment struct {
	ctx  context.Context
	host *Host
	// view is nil while a derived result is built.
	view *View
}

func (e *fetchEnvironment) CheckCost(revwalk.Cost) error { return e.ctx.Err() }

func (e *fetchEnvironment) GetPackExtent(source *odb.Pack) model.Extent {
	return source.Data.(*extentReader).extent
}

func (e *fetchEnvironment) OpenExtent(extent model.Extent) (uploadpack.ExtentReader, error) {
	return e.host.extents.Open(e.ctx, extent)
}

func (e *fetchEnvironment) CreateExtent() (uploadpack.ExtentWriter, error) {
	return e.createSpool(func(ctx context.Context) (*chunkcache.Writer, error) {
		return e.host.extents.CreateLocal(ctx, e.view == nil)
	})
}

func (e *fetchEnvironment) createSpool(createFile func(context.Context) (*chunkcache.Writer, error)) (uploadpack.ExtentWriter, error) {
	if err := budget.FromContext(e.ctx).Charge(spoolBytes); err != nil {
		return nil, err
	}
	file, err := createFile(e.ctx)
	if err != nil {
		return nil, err
	}
	return spoolWriter{bufio.NewWriterSize(file, spoolBufferBytes), file}, nil
}

// spoolWriter buffers the many short writes of a plan.
type spoolWriter struct {
	*bufio.Writer
	file *chunkcache.Writer
}

func (w spoolWriter) Commit() (model.Extent, error) {
	defer w.Abort()
	if err := w.Flush(); err != nil {
		return model.Extent{}, err
	}
	return w.file.Commit()
}

func (w spoolWriter) Abort() { w.file.Abort() }
