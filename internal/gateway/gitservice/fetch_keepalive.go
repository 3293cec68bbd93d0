package gitservice

import (
	"bytes"
	"context"
	"io"
	"sync"
	"time"

	"gitfleet/internal/gateway/packstream"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/wait"
	"gitfleet/internal/worker/actorapi"
)

// fetchKeepaliveInterval follows the first keepalive. Both intervals are well below the idle timeout of Node.js, which is 5 s.
const fetchKeepaliveInterval = time.Second

// keepaliveSender keeps the connection of a slow fetch from being idle. The methods of nil do nothing.
type keepaliveSender struct {
	exchange
	ctx   context.Context
	call  shardapi.FetchCall
	timer *time.Timer

	mutex     sync.Mutex
	isStopped bool
	// cancel is nil until the timer has fired, so a fast fetch needs no context.
	cancel     context.CancelFunc
	running    sync.WaitGroup
	sentPrefix []byte
}

// startKeepalives takes over e.output until the caller stops the result.
func (e exchange) startKeepalives(ctx context.Context, call shardapi.FetchCall) *keepaliveSender {
	if call.ProtocolV2 && protocol.IsListRefsRequest(call.Body) { // A list of refs has no side band.
		return nil
	}
	sender := &keepaliveSender{exchange: e, ctx: ctx, call: call}
	sender.timer = time.AfterFunc(keepaliveInterval, sender.runUnlessStopped)
	return sender
}

func (s *keepaliveSender) runUnlessStopped() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.isStopped {
		var ctx context.Context
		ctx, s.cancel = context.WithCancel(s.ctx)
		s.running.Go(func() { s.sentPrefix = s.sendKeepalives(ctx, s.call) })
	}
}

// stopSending returns nil, or the prefix with which the response has begun. It may be repeated.
func (s *keepaliveSender) stopSending() (sentPrefix []byte) {
	if s == nil {
		return nil
	}
	s.timer.Stop()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isStopped = true; s.cancel != nil {
		s.cancel()
		s.running.Wait()
	}
	return s.sentPrefix
}

// sendKeepalives runs until ctx ends. A keepalive is valid only where the pack is expected, so
// it first asks the owner for the lines that precede the pack, which need no plan.
func (e exchange) sendKeepalives(ctx context.Context, call shardapi.FetchCall) (sentPrefix []byte) {
	call.OmitsPack = true
	negotiated, err := e.Backend.Fetch(ctx, call)
	backoff := wait.Backoff{Initial: time.Second, Max: keepaliveInterval}
	for err != nil && backoff.Wait(ctx) {
		negotiated, err = e.Backend.Fetch(ctx, call)
	}
	if err != nil || !negotiated.SideBand {
		return nil
	}
	e.output.Begin(UnknownSize, false)
	_, _ = e.output.Write(negotiated.Prefix)
	for isWaiting := true; isWaiting; isWaiting = wait.Sleep(ctx, fetchKeepaliveInterval) {
		// A failed write recurs in the rest of the response.
		_, _ = io.WriteString(e.output, pktline.KeepalivePacket)
		_ = e.output.Flush()
	}
	return negotiated.Prefix
}

// finishSlowFetch continues a response that has begun with sentPrefix, given the outcome of planning.
func (e exchange) finishSlowFetch(sentPrefix []byte, result *actorapi.FetchResponse, stream *packstream.Stream, replan packstream.ReplanFunc, err error) error {
	if err == nil && (stream == nil || !bytes.HasPrefix(result.Prefix, sentPrefix)) {
		err = packstream.ErrPlanChanged
	}
	if err != nil {
		// The error aborts the connection, after Git has received its text.
		_, _ = e.output.Write(pktline.AppendBand(nil, pktline.ErrorBand, []byte("the fetch failed: "+err.Error()+"\n")))
		_ = e.output.Flush()
		return err
	}
	return writeFetchResult(e.output, &actorapi.FetchResponse{Prefix: result.Prefix[len(sentPrefix):], SideBand: true}, stream, replan)
}
