package smarthttp

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"strings"

	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/limiter"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/status"
	"gitfleet/internal/worker/actorapi"
)

const fetchResultType = "application/x-git-upload-pack-result"

func (e *exchange) serveFetch(ctx context.Context) error {
	var unsent *actorapi.FetchResponse
	body, err := e.readFetchRequest(ctx)
	if err == nil {
		unsent, err = e.answerFetch(ctx, shardapi.FetchCall{
			Target: e.target, ProtocolV2: e.request.getProtocolVersion() == 2, Body: body, DefersLongList: true, IsFromGit: usesLibcurl(e.request.UserAgent),
		})
	}
	if unsent != nil && unsent.IsListDeferred {
		err = e.sendDeferredList(ctx, body)
	} else if unsent != nil {
		e.reservation.ForgetBody()
		e.request.Rejection = protocol.ParseFetchError(unsent.Prefix)
		err = e.sendBytes(ctx, Header{ContentType: fetchResultType}, unsent.Prefix)
	}
	if status.GetCode(err) == status.LimitExceeded && !e.response.HasBegun() {
		// Git displays an ERR packet but not the body of a failed POST.
		e.request.Rejection = err.Error()
		return e.sendBytes(ctx, Header{ContentType: fetchResultType}, protocol.AppendFetchError(nil, err.Error()))
	}
	return err
}

// answerFetch leaves a response without a pack to its caller, because it keeps call.Body in memory until it returns.
func (e *exchange) answerFetch(ctx context.Context, call shardapi.FetchCall) (unsent *actorapi.FetchResponse, err error) {
	stopKeepalives := e.startKeepalives(ctx, call)
	defer stopKeepalives()
	result, stream, err := e.planFetch(ctx, call)
	header := Header{ContentType: fetchResultType}
	if stream != nil {
		defer stream.Close()
		if header.ContentLength = measureFetchResult(result, stream); header.ContentLength > maxPooledBytes {
			limiter.FindSlot(e.response).BeginTransfer(e.target.Name)
			err = e.reservation.BeginTransfer(ctx, int64(result.Msgsize()))
		}
	}
	replan := func(skipsFirstVersion bool) (*packstream.Stream, error) {
		return e.replanFetch(ctx, call, result, skipsFirstVersion)
	}
	switch sentPrefix := stopKeepalives(); {
	case sentPrefix != nil:
		return nil, e.finishSlowFetch(sentPrefix, result, stream, replan, err)
	case err != nil:
		return nil, err
	case stream == nil:
		return result, nil
	case header.ContentLength > maxPooledBytes:
		e.response.Begin(header)
		return nil, writeFetchResult(e.response, result, stream, replan)
	}
	header.CloseConnection = true // A pack nearly always ends the command, and closing first saves packets.
	buffer := getBuffer()
	if err := writeFetchResult(buffer, result, stream, replan); err != nil {
		return nil, err
	}
	return nil, e.sendBuffer(ctx, header, buffer)
}

func (e *exchange) readFetchRequest(ctx context.Context) ([]byte, error) {
	decoded, err := e.request.decodeBody()
	if err != nil {
		return nil, err
	}
	defer decoded.release()
	body, err := e.reservation.ReadBody(ctx, decoded.reader, decoded.size, protocol.MaxUploadRequestBytes)
	if len(body) > protocol.MaxUploadRequestBytes {
		return nil, status.Errorf(status.LimitExceeded, "the fetch request exceeds the limit of %d bytes", protocol.MaxUploadRequestBytes)
	}
	if err != nil {
		return nil, err
	}
	if err := e.confirmTokenKey(ctx); err != nil {
		return nil, err
	}
	return body, e.reservation.Enter(ctx, e.Admission.Continuation)
}

// planFetch returns the owner's response and its pack, if it has one. A plan may name a derived
// pack on a node that has just died. The owner forgets that location, so a later plan succeeds.
func (e *exchange) planFetch(ctx context.Context, call shardapi.FetchCall) (*actorapi.FetchResponse, *packstream.Stream, error) {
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
func (e *exchange) replanFetch(ctx context.Context, call shardapi.FetchCall, previous *actorapi.FetchResponse, skipsFirstVersion bool) (*packstream.Stream, error) {
	if previous.Version != nil && !skipsFirstVersion {
		resumed := call
		resumed.ResumedVersion = previous.Version
		if stream, err := e.openRepeatedPlan(ctx, resumed, previous); err == nil {
			return stream, nil
		}
	}
	return e.openRepeatedPlan(ctx, call, previous) // The current version often yields the same pack.
}

func (e *exchange) openRepeatedPlan(ctx context.Context, call shardapi.FetchCall, previous *actorapi.FetchResponse) (*packstream.Stream, error) {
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

// usesLibcurl reports whether userAgent is that of git itself, which is "git/" and a version of at least three parts.
// libgit2 sends "git/2.0 (...)".
func usesLibcurl(userAgent string) bool {
	rest, isGit := strings.CutPrefix(userAgent, "git/")
	rest, hasMajor := strings.CutPrefix(strings.TrimLeft(rest, "0123456789"), ".")
	return isGit && hasMajor && strings.HasPrefix(strings.TrimLeft(rest, "0123456789"), ".")
}
