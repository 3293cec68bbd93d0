package gitservice

import (
	"context"
	"io"

	"gitfleet/internal/git/protocol"
	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/worker/layer"
)

// A list of more than actorapi.MaxCachedRefs refs is encoded here while it is sent, from ref runs
// that the router has mostly cached. See journal/design/ref-runs.md.

// encodingCostFactor is the cost of encoding and sending a byte of a list, relative to streaming one of a pack.
const encodingCostFactor = 2

// sendRefList sends what write encodes from the refs of list.
func (e exchange) sendRefList(ctx context.Context, list *model.RefList, write func(io.Writer, protocol.Refs) error) error {
	if err := e.Reservation.BeginTransfer(ctx, int64(list.Msgsize())); err != nil {
		return err
	}
	output := slotWriter{e.output, limiter.FindSlot(e.output)}
	output.slot.BeginTransfer(e.Target.Name)
	defer output.slot.Release()
	e.output.Begin(UnknownSize, false)
	return write(output, openRefs(list))
}

func openRefs(list *model.RefList) protocol.Refs {
	if list.Omitted {
		return layer.ImportRuns(list.Runs)
	}
	return protocol.SortedRefs(list.Refs)
}

type slotWriter struct {
	output io.Writer
	slot   *limiter.Slot
}

// Write returns with the slot held, for the encoding of the next chunk.
func (w slotWriter) Write(chunk []byte) (int, error) {
	defer w.slot.Acquire(encodingCostFactor * len(chunk))
	return w.output.Write(chunk)
}

// sendDeferredList answers an ls-refs request that the owner has left to this gateway.
func (e exchange) sendDeferredList(ctx context.Context, body []byte) error {
	advertisement, err := e.Backend.Advertise(ctx, e.Target.AsAuxiliary(), nil, 0)
	if err != nil {
		return err
	}
	var request protocol.UploadRequest
	if err := request.Parse(body, advertisement.Format, true); err != nil {
		return err
	}
	return e.sendRefList(ctx, &advertisement.Refs, func(output io.Writer, refs protocol.Refs) error {
		return protocol.NewRefListing(&request, refs, advertisement.DefaultBranch).WriteChunks(output)
	})
}
