package tunnel

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"runtime/debug"
	"sync"

	"gitfleet/internal/limiter"
	"gitfleet/internal/model"
	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/wait"
)

var (
	errMalformedBody  = errors.New("the body of the request differs from its ContentLength")
	errUnknownAttempt = errors.New("the proxy has not confirmed the attempt")

	exchanges = sync.Pool{New: func() any { return &Exchange{requestHeader: http.Header{}, responseHeader: http.Header{}} }}
)

// Exchange is one request on a node, and its http.ResponseWriter.
type Exchange struct {
	Head *RequestHead

	stream                        *serverStream
	request                       http.Request
	requestHeader, responseHeader http.Header
	slot                          limiter.Slot

	// input is the last frame of the request that has arrived, and unread is the rest of its data.
	input         Frame
	unread        []byte
	receivedBytes int64
	// received is notified when input.IsLast is set. It is nil if the first frame is the last.
	received wait.Signal
	// hasStartedAttempt is set once Head.Attempt is used up.
	hasStartedAttempt bool

	response                   ResponseHead
	isHeadComplete, isHeadSent bool
	output                     []byte
	// roomBytes may be sent before the next Frame.AwaitsRoom, and nextRoomBytes after it.
	roomBytes, nextRoomBytes int64
	// frameBytes is the size of a full frame.
	frameBytes int
	// sendMutex is needed because the goroutine of a push may propose an attempt during a keepalive.
	sendMutex sync.Mutex
}

func newExchange(stream *serverStream, first *Frame) *Exchange {
	e := exchanges.Get().(*Exchange)
	e.Head, e.stream, e.input, e.unread, e.receivedBytes = first.Request, stream, *first, first.Data, int64(len(first.Data))
	if e.roomBytes, e.nextRoomBytes, e.frameBytes = MaxDataBytes, MediumResponseBytes, MaxDataBytes; !first.IsLast {
		e.received = wait.NewSignal()
	}
	return e
}

func (e *Exchange) release() {
	e.slot.Release()
	clear(e.requestHeader)
	clear(e.responseHeader)
	clear(e.response.Fields)
	*e = Exchange{requestHeader: e.requestHeader, responseHeader: e.responseHeader, output: e.output[:0], response: ResponseHead{Fields: e.response.Fields[:0]}}
	exchanges.Put(e)
}

// runHandler reports whether the response is complete.
func (e *Exchange) runHandler() (hasReturned bool) {
	defer func() {
		if value := recover(); value != nil && value != any(http.ErrAbortHandler) {
			slog.Error(panics.LogMessage, "value", fmt.Sprint(value), "stack", string(debug.Stack()))
		}
	}()
	head := e.Head
	target, err := url.ParseRequestURI(head.Target)
	if err != nil || head.ContentLength < 0 {
		http.Error(e, "the target or the length of the request is invalid", http.StatusBadRequest)
		return true
	}
	values := make([]string, len(head.Fields))
	for index, field := range head.Fields {
		if values[index] = field.Value; e.requestHeader[field.Name] == nil {
			e.requestHeader[field.Name] = values[index : index+1 : index+1]
		} else {
			e.requestHeader[field.Name] = append(e.requestHeader[field.Name], field.Value)
		}
	}
	ctx, cancel := context.WithCancel(e.stream.ctx)
	defer cancel()
	request := http.Request{
		Method: head.Method, URL: target, RequestURI: head.Target, Proto: Protocol, ProtoMajor: 1, ProtoMinor: 1, Host: head.Host,
		Header: e.requestHeader, Body: (*requestBody)(e), ContentLength: head.ContentLength, RemoteAddr: e.stream.conn.remoteAddress,
	}
	e.request = *request.WithContext(ctx)
	e.stream.server.node.ServeTunneled(e, &e.request)
	return true
}

// IsTunneled reports whether request is that of an Exchange.
func IsTunneled(request *http.Request) bool { return request.Proto == Protocol }

type requestBody Exchange

func (b *requestBody) Close() error { return nil }

func (b *requestBody) Read(buffer []byte) (int, error) {
	for len(b.unread) == 0 && !b.input.IsLast {
		if err := b.stream.waitForProxy(b.stream.RecvMsg, &b.input); err != nil {
			return 0, io.ErrUnexpectedEOF
		}
		b.unread, b.receivedBytes = b.input.Data, b.receivedBytes+int64(len(b.input.Data))
		if b.input.IsLast {
			close(b.received)
		}
	}
	if b.receivedBytes > b.Head.ContentLength || b.input.IsLast && b.receivedBytes < b.Head.ContentLength {
		return 0, errMalformedBody
	}
	count := copy(buffer, b.unread)
	if b.unread = b.unread[count:]; len(b.unread) == 0 && b.input.IsLast {
		return count, io.EOF
	}
	return count, nil
}

// StartAttempt implements shardapi.AttemptSource. The proxy knows the result, and can resolve it if this node fails.
func (e *Exchange) StartAttempt(ctx context.Context, baseIndex uint64) (model.Attempt, error) {
	isFirst := !e.hasStartedAttempt
	if e.hasStartedAttempt = true; isFirst && e.Head.Attempt != nil {
		return *e.Head.Attempt, nil
	}
	if e.received != nil && !e.received.Wait(ctx) { // The proxy answers after it has sent the body.
		return model.Attempt{}, ctx.Err()
	}
	attempt := model.Attempt{Nonce: rand.Uint64(), BaseIndex: baseIndex}
	var answer Frame
	if e.sendFrame(&Frame{Attempt: &attempt}) != nil || e.stream.waitForProxy(e.stream.RecvMsg, &answer) != nil ||
		answer.Attempt == nil || *answer.Attempt != attempt {
		return model.Attempt{}, errUnknownAttempt
	}
	return attempt, nil
}

// SetAdvertisement must precede WriteHeader.
func (e *Exchange) SetAdvertisement(advertisement PushAdvertisement) {
	e.response.Advertisement = &advertisement
}

// Header implements http.ResponseWriter.
func (e *Exchange) Header() http.Header { return e.responseHeader }

// AddField implements httpserver.FieldAdder.
func (e *Exchange) AddField(name, value string) {
	if !e.isHeadComplete {
		e.response.Fields = append(e.response.Fields, Field{name, value})
	}
}

// WriteHeader implements http.ResponseWriter.
func (e *Exchange) WriteHeader(statusCode int) {
	if e.isHeadComplete {
		return
	}
	for name, values := range e.responseHeader {
		for _, value := range values {
			e.AddField(name, value)
		}
	}
	e.isHeadComplete, e.response.StatusCode = true, statusCode
	node := e.stream.server.node
	e.response.IsWithdrawn = node.IsWithdrawn()
	if id := node.GetRecoveryID(); id != e.Head.RecoveryID {
		e.response.RecoveryID = id
	}
	if e.Head.Shard != 0 {
		e.response.OwnerURL, e.response.BaseIndex = node.FindRoute(e.Head.Shard)
	}
}

// Write implements http.ResponseWriter.
func (e *Exchange) Write(data []byte) (int, error) {
	e.WriteHeader(http.StatusOK)
	for rest := data; len(rest) > 0; {
		if len(e.output) == e.frameBytes {
			if err := e.sendOutput(e.frameBytes == feedFrameBytes); err != nil {
				return 0, err
			}
		}
		count := min(len(rest), e.frameBytes-len(e.output))
		e.output, rest = append(e.output, rest[:count]...), rest[count:]
	}
	return len(data), nil
}

func (e *Exchange) sendOutput(isFlushed bool) error {
	frame := e.takeOutput()
	e.roomBytes -= int64(len(frame.Data))
	frame.IsFlushed, frame.AwaitsRoom = isFlushed, e.roomBytes <= 0 && e.input.IsLast
	if e.roomBytes <= 0 {
		e.roomBytes, e.nextRoomBytes = e.nextRoomBytes, math.MaxInt64
	}
	// A feed advances at the pace of its client without a transfer slot, so it must never fill the window.
	if isFlushed && e.Head.Method == http.MethodGet {
		e.roomBytes, e.frameBytes = min(e.roomBytes, feedFrameBytes), feedFrameBytes
	}
	if err := e.sendFrame(frame); err != nil || !frame.AwaitsRoom {
		return err
	}
	return e.stream.waitForProxy(e.stream.RecvMsg, new(Frame))
}

// OfferPack implements packstream.Offerer, given Head.HasPackCache and a complete request.
func (e *Exchange) OfferPack(name [32]byte, size int64) (isCached bool, err error) {
	frame := e.takeOutput()
	frame.Offer, e.roomBytes = &PackOffer{name, size}, math.MaxInt64
	var answer Frame
	if err = e.sendFrame(frame); err == nil {
		err = e.stream.waitForProxy(e.stream.RecvMsg, &answer)
	}
	return answer.SkipsOffer, err
}

// FlushError implements http.ResponseController.Flush.
func (e *Exchange) FlushError() error { return e.sendOutput(true) }

// GetStreamSlot implements limiter.Writer.
func (e *Exchange) GetStreamSlot() *limiter.Slot { return &e.slot }

// takeOutput returns the unsent part of the response. It is valid until the next Write.
func (e *Exchange) takeOutput() *Frame {
	e.WriteHeader(http.StatusOK)
	frame := &Frame{Data: e.output}
	if !e.isHeadSent {
		frame.Response = &e.response
	}
	e.output, e.isHeadSent = e.output[:0], true
	return frame
}

func (e *Exchange) sendFrame(frame *Frame) error {
	e.slot.Release()
	e.sendMutex.Lock()
	defer e.sendMutex.Unlock()
	return e.stream.waitForProxy(e.stream.SendMsg, frame)
}

// finishResponse needs no timeout, because the stream can be evicted by now.
func (e *Exchange) finishResponse() (isReusable bool) {
	e.slot.Release()
	frame := e.takeOutput()
	frame.IsLast, frame.EndsStream = true, !e.input.IsLast
	return e.stream.SendMsg(frame) == nil && !frame.EndsStream
}
