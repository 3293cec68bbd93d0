package smarthttp

import (
	"context"
	"errors"
	"io"
	"time"

	"gitfleet/internal/blobstore"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/panics"
	"gitfleet/internal/shardapi"
	"gitfleet/internal/status"
)

const keepaliveInterval = 5 * time.Second

// PausableBody is an optional interface of Request.Body. When the commands of a push fill Git's
// buffer, Git sends them and only then computes the pack, which can take minutes.
type PausableBody interface {
	// AllowLongPause selects a longer read timeout, or restores the usual one.
	AllowLongPause(isAllowed bool)
}

func (e *exchange) allowLongPause(isAllowed bool) {
	if body, ok := e.request.Body.(PausableBody); ok {
		body.AllowLongPause(isAllowed)
	}
}

// errPushEnded stops the upload of a push that the owner has already refused.
var errPushEnded = errors.New("the push ended before its pack was received")

// pendingPush is a call of Backend.Push on another goroutine. Its result is valid once done is closed.
type pendingPush struct {
	done   chan struct{}
	result *model.PushResult
	err    error
}

func startPush(ctx context.Context, backend shardapi.Backend, request *shardapi.PushRequest) *pendingPush {
	push := &pendingPush{done: make(chan struct{})}
	go func() {
		defer close(push.done)
		defer panics.Recover(&push.err, status.OutcomeUnknown)
		push.result, push.err = backend.Push(ctx, request)
	}()
	return push
}

// serveLargePush serves a push whose commands or pack exceed the inline limit.
func (e *exchange) serveLargePush(ctx context.Context, body io.Reader) error {
	if err := e.ticket.Enter(ctx, e.Admission.Upload); err != nil {
		return err
	}
	e.allowLongPause(true)
	commands, err := protocol.ReadPushRequest(e.ticket.NewReservingReader(ctx, body))
	if status.GetCode(err) == status.LimitExceeded && discardBody(body) {
		e.response.Begin(Header{ContentType: pushResultType, ContentLength: -1})
		return e.sendFatalError(err)
	}
	if err != nil {
		return err
	}
	if err := e.checkPushOptions(commands); err != nil {
		if !discardBody(body) {
			return err
		}
		return e.sendReport(commands, nil, err)
	}
	packStart, err := e.ticket.ReadBody(ctx, body, model.MaxInlinePackBytes, model.MaxInlinePackBytes)
	if err != nil {
		return err
	}
	if len(commands.Updates) == 0 || !commands.HasPack() && len(packStart) > model.MaxInlinePackBytes {
		return status.Errorf(status.Invalid, "the push contains a pack but neither creates nor updates a ref")
	}
	if len(packStart) > model.MaxInlinePackBytes {
		return e.serveSpooledPush(ctx, commands, packStart, body)
	}
	request := e.newPushRequest(commands)
	if request.Pack, err = selectPack(commands, packStart); err != nil {
		return e.sendReport(commands, nil, err)
	}
	return e.awaitPush(commands, startPush(ctx, e.Backend, request))
}

// serveSpooledPush writes the pack to a spool, from which the replicas read while it grows.
func (e *exchange) serveSpooledPush(ctx context.Context, commands *protocol.PushRequest, packStart []byte, body io.Reader) error {
	// From here on a stalled client occupies a worker.
	e.allowLongPause(false)
	spool, err := e.Blobs.CreateSpool()
	if err != nil {
		return newSpoolError(err)
	}
	defer spool.Remove()
	request := e.newPushRequest(commands)
	request.Spool = new(spool.Blob())
	ctx, cancelPush := context.WithCancel(ctx)
	defer cancelPush()
	push := startPush(ctx, e.Backend, request)
	uploadErr := fillSpool(spool, packStart, body, push.done)
	spool.Finish(uploadErr)
	if uploadErr == nil {
		return e.awaitPush(commands, push)
	}
	cancelPush() // Otherwise the failed spool would be offered to the owner until the failover timeout.
	<-push.done
	// No replica can complete its copy of a failed spool, so the push was not applied.
	if !errors.Is(uploadErr, errPushEnded) {
		push.result, push.err = nil, uploadErr
	}
	result, err := convertRejection(push.result, push.err)
	if err != nil {
		return err
	}
	if !discardBody(body) {
		return status.Errorf(status.Invalid, "the push was rejected and its body is incomplete: %s", result.UnpackError)
	}
	return e.sendReport(commands, result, nil)
}

// fillSpool copies packStart and then body to spool. It reuses packStart as its buffer.
func fillSpool(spool *blobstore.Spool, packStart []byte, body io.Reader, pushDone <-chan struct{}) error {
	var size int64
	var readErr error
	for chunk := packStart; ; {
		if size += int64(len(chunk)); size > pack.MaxPackBytes {
			return status.Errorf(status.LimitExceeded, "the pack exceeds the limit of %d bytes", int64(pack.MaxPackBytes))
		}
		if _, err := spool.Write(chunk); err != nil {
			return newSpoolError(err)
		}
		if readErr == io.EOF {
			return nil
		}
		if readErr != nil {
			return status.Errorf(status.Invalid, "read pack after %d bytes: %v", size, readErr)
		}
		select {
		case <-pushDone:
			return errPushEnded
		default:
		}
		var count int
		count, readErr = body.Read(packStart)
		chunk = packStart[:count]
	}
}

func newSpoolError(err error) error {
	return status.Errorf(status.Unavailable, "this node cannot spool the pack; nothing was applied: %v", err)
}

// discardBody reports whether it reached the end of body. Git reads a report only after it
// has sent its whole request.
func discardBody(body io.Reader) bool {
	_, err := io.CopyN(io.Discard, body, pack.MaxPackBytes)
	return errors.Is(err, io.EOF)
}

// awaitPush sends the report of push, whose request body has been read completely.
// The first keepalive commits the status to 200, so it is sent only for a slow push.
func (e *exchange) awaitPush(commands *protocol.PushRequest, push *pendingPush) error {
	var keepalives <-chan time.Time
	if commands.SideBand {
		keepalives = time.Tick(keepaliveInterval)
	}
	select {
	case <-push.done:
		return e.sendReport(commands, push.result, push.err)
	case <-keepalives:
	}
	e.response.Begin(Header{ContentType: pushResultType, ContentLength: -1})
	for {
		// A failed write recurs in the report. The spool must outlive the push, so keep waiting.
		_, _ = io.WriteString(e.response, pktline.KeepalivePacket)
		_ = e.response.Flush()
		select {
		case <-push.done:
			return e.finishReport(commands, push)
		case <-keepalives:
		}
	}
}

// finishReport ends a response that has begun. Only an error that guarantees that nothing was
// applied becomes a message; any other is returned, which aborts the connection.
func (e *exchange) finishReport(commands *protocol.PushRequest, push *pendingPush) error {
	result, err := convertRejection(push.result, push.err)
	switch status.GetCode(err) {
	case "":
		_, err = e.response.Write(protocol.AppendPushReport(nil, commands, result))
	case status.Overloaded, status.Unavailable, status.NotFound, status.Forbidden, status.Unauthenticated:
		err = e.sendFatalError(err)
	}
	return err
}

func (e *exchange) sendFatalError(cause error) error {
	message := []byte("the push was not applied: " + cause.Error() + "\n")
	_, err := e.response.Write(pktline.AppendFlush(pktline.AppendBand(nil, pktline.ErrorBand, message)))
	return err
}

// PushBuffer is Backend.Push for a request whose Pack is in memory and may exceed the inline limit.
func (s *Service) PushBuffer(ctx context.Context, request *shardapi.PushRequest) (*model.PushResult, error) {
	if len(request.Pack) <= model.MaxInlinePackBytes {
		return s.Backend.Push(ctx, request)
	}
	spool, err := s.Blobs.CreateSpool()
	if err != nil {
		return nil, newSpoolError(err)
	}
	defer spool.Remove()
	_, err = spool.Write(request.Pack)
	spool.Finish(err)
	if err != nil {
		return nil, newSpoolError(err)
	}
	request.Pack, request.Spool = nil, new(spool.Blob())
	return s.Backend.Push(ctx, request)
}
