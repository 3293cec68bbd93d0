package gitservice

import (
	"bytes"
	"cmp"
	"context"
	"io"

	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/limiter"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

// FetchClient describes the sender of a fetch.
type FetchClient struct {
	ProtocolVersion int
	// IsGit is shardapi.FetchCall.IsFromGit.
	IsGit bool
}

// UploadPack answers one request of git-upload-pack: a listing of refs, a round of negotiation or a pack.
func (c *Call) UploadPack(ctx context.Context, client FetchClient, input Input, output Output) error {
	e := exchange{c, output}
	var unsent *actorapi.FetchResponse
	body, err := e.readFetchRequest(ctx, input)
	if err == nil {
		unsent, err = readInTurn(ctx, c, false, client.IsGit, func(target shardapi.Target) (*actorapi.FetchResponse, error) {
			return e.answerFetch(ctx, shardapi.FetchCall{
				Target: target, ProtocolV2: client.ProtocolVersion == 2, Body: body, IsFromGit: client.IsGit,
			})
		})
	}
	if unsent != nil && unsent.IsListDeferred {
		err = e.sendDeferredList(ctx, body)
	} else if unsent != nil {
		e.Reservation.ForgetBody()
		e.Rejection = protocol.ParseFetchError(unsent.Prefix)
		err = e.sendBytes(ctx, unsent.Prefix, false)
	}
	if status.GetCode(err) == status.LimitExceeded && !e.output.HasBegun() {
		// Git displays an ERR packet but not the body of a failed POST.
		e.Rejection = err.Error()
		return e.sendBytes(ctx, protocol.AppendFetchError(nil, err.Error()), false)
	}
	return err
}

// answerFetch leaves a response without a pack to its caller, because it keeps call.Body in memory until it returns.
func (e exchange) answerFetch(ctx context.Context, call shardapi.FetchCall) (unsent *actorapi.FetchResponse, err error) {
	keepalives := e.startKeepalives(ctx, call)
	defer keepalives.stopSending()
	result, stream, err := e.planFetch(ctx, call)
	var size int64
	if stream != nil {
		defer stream.Close()
		if size = measureFetchResult(result, stream); size > maxPooledBytes {
			limiter.FindSlot(e.output).BeginTransfer(e.Target.Name)
			err = e.Reservation.BeginTransfer(ctx, int64(result.Msgsize()))
		}
	}
	replan := func(skipsFirstVersion bool) (*packstream.Stream, error) {
		return e.replanFetch(ctx, call, result, skipsFirstVersion)
	}
	switch sentPrefix := keepalives.stopSending(); {
	case sentPrefix != nil:
		return nil, e.finishSlowFetch(sentPrefix, result, stream, replan, err)
	case err != nil:
		return nil, err
	case stream == nil:
		return result, nil
	case size > maxPooledBytes:
		e.output.Begin(size, false)
		return nil, writeFetchResult(e.output, result, stream, replan)
	}
	buffer := getBuffer()
	if err := writeFetchResult(buffer, result, stream, replan); err != nil {
		return nil, err
	}
	return nil, e.sendBuffer(ctx, buffer, true)
}

func (e exchange) readFetchRequest(ctx context.Context, input Input) ([]byte, error) {
	decoded, err := input.decodeBody()
	if err != nil {
		return nil, err
	}
	defer decoded.release()
	body, err := e.Reservation.ReadBody(ctx, decoded.reader, decoded.size, protocol.MaxUploadRequestBytes)
	if len(body) > protocol.MaxUploadRequestBytes {
		return nil, status.Errorf(status.LimitExceeded, "the fetch request exceeds the limit of %d bytes", protocol.MaxUploadRequestBytes)
	}
	if err != nil {
		return nil, err
	}
	return body, e.finishInput(ctx)
}

// planFetch returns the owner's response and its pack, if it has one. A plan may name a derived
// pack on a node that has just died. The owner forgets that location, so a later plan succeeds.
func (e exchange) planFetch(ctx context.Context, call shardapi.FetchCall) (*actorapi.FetchResponse, *packstream.Stream, error) {
	backoff := packstream.ReplanBackoff
	for {
		result, err := e.Backend.Fetch(ctx, call)
		if err != nil || result.Plan == nil {
			return result, nil, err
		}
		stream, err := e.Streamer.Open(ctx, result.Plan)
		if err == nil {
			return result, stream, nil
		}
		if !backoff.Wait(ctx) {
			return nil, nil, cmp.Or(ctx.Err(), status.Errorf(status.Unavailable, "open pack: %v", err))
		}
	}
}

// replanFetch is the packstream.ReplanFunc of a request that was answered with previous.
func (e exchange) replanFetch(ctx context.Context, call shardapi.FetchCall, previous *actorapi.FetchResponse, skipsFirstVersion bool) (*packstream.Stream, error) {
	if previous.Version != nil && !skipsFirstVersion {
		resumed := call
		resumed.ResumedVersion = previous.Version
		if stream, err := e.openRepeatedPlan(ctx, resumed, previous); err == nil {
			return stream, nil
		}
	}
	return e.openRepeatedPlan(ctx, call, previous) // The current version often yields the same pack.
}

func (e exchange) openRepeatedPlan(ctx context.Context, call shardapi.FetchCall, previous *actorapi.FetchResponse) (*packstream.Stream, error) {
	result, stream, err := e.planFetch(ctx, call)
	if err != nil || stream != nil && bytes.Equal(result.Prefix, previous.Prefix) {
		return stream, err
	}
	if stream != nil {
		stream.Close()
	}
	return nil, packstream.ErrPlanChanged
}

func measureFetchResult(result *actorapi.FetchResponse, stream *packstream.Stream) int64 {
	size := int64(len(result.Prefix)) + stream.Size(result.SideBand)
	if result.SideBand {
		size += int64(len(flushPacket))
	}
	return size
}

func writeFetchResult(writer io.Writer, result *actorapi.FetchResponse, stream *packstream.Stream, replan packstream.ReplanFunc) error {
	if _, err := writer.Write(result.Prefix); err != nil {
		return err
	}
	if err := stream.Send(writer, result.SideBand, replan); err != nil || !result.SideBand {
		return err
	}
	_, err := writer.Write(flushPacket)
	return err
}

var flushPacket = []byte(pktline.FlushPacket)
