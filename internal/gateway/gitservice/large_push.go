package gitservice

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"gitfleet/internal/gateway/admission"
	"gitfleet/internal/git/pack"
	"gitfleet/internal/git/pktline"
	"gitfleet/internal/git/protocol"
	"gitfleet/internal/model"
	"gitfleet/internal/shard/shardapi"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

const (
	keepaliveInterval = 3 * time.Second
	notAppliedPrefix  = "the push was not applied: "
)

// PausableBody is an optional interface of Input.Body. When the commands of a push fill Git's
// buffer, Git sends them and only then computes the pack, which can take minutes.
type PausableBody interface {
	// AllowLongPause selects a longer read timeout, or restores the usual one.
	AllowLongPause(isAllowed bool)
}

func allowLongPause(body io.Reader, isAllowed bool) {
	if pausable, ok := body.(PausableBody); ok {
		pausable.AllowLongPause(isAllowed)
	}
}

// serveLargePush serves a push whose commands or pack exceed model.MaxSmallPushBytes. Its body is prefix followed by rest.
func (e *pushExchange) serveLargePush(ctx context.Context, prefix []byte, rest io.Reader) error {
	received, err := e.Reservation.HoldBytes(ctx, prefix)
	if err != nil {
		return err
	}
	defer received.Close()
	allowLongPause(e.input.Body, true)
	if err := skipToLargePack(io.MultiReader(received.NewReader(), io.TeeReader(rest, received)), model.MaxRowPackBytes); err != nil {
		return admission.NewReadError(received.Size(), err)
	}
	allowLongPause(e.input.Body, false)
	if err := e.Reservation.AdmitBody(ctx, received.Size()-int64(len(prefix))); err != nil {
		return err
	}
	data, err := e.Reservation.LoadBytes(ctx, received)
	if err != nil {
		return err
	}
	commands, packStart, err := parsePush(data)
	if status.GetCode(err) == status.LimitExceeded && e.discardBody(rest) {
		refRejections.Inc()
		return e.sendFatalError(notAppliedPrefix + err.Error())
	}
	if err != nil {
		return err
	}
	if err := e.checkPushOptions(commands); err != nil {
		return e.rejectPush(ctx, received, rest, nil, err)
	}
	if len(commands.Updates) == 0 || !commands.HasPack() && len(packStart) > model.MaxRowPackBytes {
		return status.Errorf(status.Invalid, "the push contains a pack but neither creates nor updates a ref")
	}
	if commands.HasPack() && e.needsFile(ctx, len(packStart)) {
		received.Close()
		return e.serveSpooledPush(ctx, data[:len(data)-len(packStart)], packStart, rest, commands.SideBand)
	}
	if err := e.ConfirmTokenKey(ctx); err != nil {
		return err
	}
	return e.awaitPush(ctx, e.startPush(ctx, received, nil, false), commands.SideBand)
}

// skipToLargePack reads the commands of a push without keeping them, and then enough of the pack
// to tell whether that exceeds maxLoggedBytes. It leaves malformed commands to the parser.
func skipToLargePack(body io.Reader, maxLoggedBytes int) (err error) {
	body = bufio.NewReader(body)
	packets := pktline.NewReader(io.LimitReader(body, protocol.MaxPushHeadBytes))
	for err == nil {
		_, _, err = packets.ReadPacket() // The signature of a pack is not a valid length.
	}
	if errors.Is(err, pktline.ErrMalformed) || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		_, err = io.CopyN(io.Discard, body, int64(maxLoggedBytes)+1)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func loadPush(ctx context.Context, reservation *admission.Reservation, received *admission.Buffer) (commands *protocol.PushRequest, rest []byte, err error) {
	data, err := reservation.LoadBytes(ctx, received)
	if err != nil {
		return nil, nil, err
	}
	return parsePush(data)
}

// rejectPush answers a push that has ended with result or err before all of body was read.
func (e *pushExchange) rejectPush(ctx context.Context, received *admission.Buffer, body io.Reader, result *model.PushResult, err error) error {
	if result, err = convertRejection(result, err); err != nil {
		return err
	}
	if !e.discardBody(body) {
		return status.Errorf(status.Invalid, "the push was rejected and its body is incomplete: %s", result.UnpackError)
	}
	commands, _, err := loadPush(ctx, &e.Reservation, received)
	if err != nil {
		return err
	}
	return e.sendReport(ctx, commands, result, nil)
}

// discardBody reports whether it reached the end of body. Git reads a report only after it
// has sent its whole request.
func (e *pushExchange) discardBody(body io.Reader) bool {
	e.Reservation.Leave()
	_, err := io.CopyN(io.Discard, body, pack.MaxPackBytes)
	return errors.Is(err, io.EOF)
}

// pendingPush is a call of Backend.Push on another goroutine. The other fields are valid once
// done is closed. commands is nil only if admission refused the push.
type pendingPush struct {
	cancel   context.CancelFunc
	done     chan struct{}
	commands *protocol.PushRequest
	result   *model.PushResult
	err      error
}

// startPush pushes the commands in received, with the pack in spool or, if that is nil, the one that
// follows them. The push has its own reservation, which it returns while the request may be blocked on the client.
func (e *pushExchange) startPush(ctx context.Context, received *admission.Buffer, spool *model.Extent, isLong bool) *pendingPush {
	push := &pendingPush{done: make(chan struct{})}
	ctx, push.cancel = context.WithCancel(ctx)
	go func() {
		defer close(push.done)
		defer push.cancel()
		defer panics.Recover(&push.err, status.OutcomeUnknown)
		reservation := e.Admission.NewReservation(context.Background(), e.Target.Name)
		defer reservation.Release()
		if push.err = reservation.EnterUpload(ctx, isLong); push.err != nil {
			return
		}
		if spool == nil {
			var endUpload func()
			if endUpload, push.err = reservation.EnterLoggedUpload(ctx, received.Size()); push.err != nil {
				return
			}
			defer endUpload()
		}
		var rest []byte
		if push.commands, rest, push.err = loadPush(ctx, &reservation, received); push.err != nil {
			return
		}
		request := e.newPushRequest(push.commands)
		if request.Spool = spool; spool == nil {
			request.Pack, push.err = selectPack(push.commands, rest)
		}
		if push.err == nil {
			push.result, push.err = e.pushAllowedUpdates(ctx, request)
		}
	}()
	return push
}

func (p *pendingPush) isDone() bool {
	select {
	case <-p.done:
		return true
	default:
		return false
	}
}

// awaitPush sends the report of push, whose request body has been read completely.
// The first keepalive commits the status to 200, so it is sent only for a slow push.
func (e *pushExchange) awaitPush(ctx context.Context, push *pendingPush, hasSideBand bool) error {
	e.Reservation.WaitForBackend()
	var keepalives <-chan time.Time
	if hasSideBand {
		keepalives = time.Tick(keepaliveInterval)
	}
	select {
	case <-push.done:
		return e.sendReport(ctx, push.commands, push.result, push.err)
	case <-keepalives:
	}
	e.output.Begin(UnknownSize, false)
	for {
		// A failed write recurs in the report. The spool must outlive the push, so keep waiting.
		_, _ = io.WriteString(e.output, pktline.KeepalivePacket)
		_ = e.output.Flush()
		select {
		case <-push.done:
			return e.finishReport(ctx, push)
		case <-keepalives:
		}
	}
}

// finishReport ends a response that has begun. Only an error that guarantees that nothing was
// applied becomes a message; any other is returned, which aborts the connection.
func (e *pushExchange) finishReport(ctx context.Context, push *pendingPush) error {
	result, err := e.getReport(push.result, push.err)
	if errors.Is(err, errPossibleCopy) {
		return e.sendFatalError(err.Error())
	}
	if err == nil {
		e.recordRejection(result)
		return e.Reservation.SendBytes(ctx, e.output, protocol.AppendPushReport(nil, push.commands, result), false, func() {})
	}
	if isRefusal(status.GetCode(err)) && !e.delivery.MayBeResent() && shardapi.FindAttemptSource(ctx) == nil { // A proxy repeats an aborted push.
		return e.sendFatalError(notAppliedPrefix + err.Error())
	}
	return err
}

func (e *pushExchange) sendFatalError(message string) error {
	e.Rejection = message
	if !e.output.HasBegun() {
		e.output.Begin(UnknownSize, false)
	}
	_, err := e.output.Write(pktline.AppendFlush(pktline.AppendBand(nil, pktline.ErrorBand, []byte(message+"\n"))))
	return err
}
