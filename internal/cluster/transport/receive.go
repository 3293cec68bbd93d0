package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

// maxIncomingCalls limits the running handlers of one connection.
const maxIncomingCalls = 16384

func (c *Conn) readPreambleAndFrames() {
	actual := make([]byte, len(preamble))
	err := c.readFull(actual)
	c.hasPreamble.Store(true)
	if err == nil && string(actual) != preamble {
		err = fmt.Errorf("connection preamble is %q, expected %q", actual, preamble)
	}
	if err != nil {
		c.closeWithCause(err)
		return
	}
	c.runReader()
}

// runReader returns when the connection has closed or another goroutine reads it.
func (c *Conn) runReader() {
	var encoded [headerBytes]byte
	var err error
	for err == nil {
		err = c.readFull(encoded[:])
		if err == nil {
			err = c.readPayload(parseHeader(&encoded))
		}
	}
	if !errors.Is(err, errReaderReplaced) {
		c.closeWithCause(err)
	}
}

// readFull records progress after every read, so a large frame on a slow link is not silence.
func (c *Conn) readFull(output []byte) error {
	for len(output) > 0 {
		count, err := io.ReadAtLeast(c.stream, output, 1)
		if err != nil {
			return err
		}
		if !c.received.Load() {
			c.received.Store(true)
		}
		output = output[count:]
	}
	return nil
}

func (c *Conn) readPayload(header frameHeader, length int) error {
	if length > MaxPayloadBytes {
		return fmt.Errorf("frame payload has %d bytes, the limit is %d", length, MaxPayloadBytes)
	}
	if header.kind == kindMessage {
		payload := make([]byte, length)
		if err := c.readFull(payload); err != nil {
			return err
		}
		c.onMessage(payload)
		return nil
	}
	payload := acquireBuffer()
	payload.data = slices.Grow(payload.data, length)[:length]
	if err := c.readFull(payload.data); err != nil {
		return err
	}
	if header.kind == kindRequest {
		return c.serveRequest(header, payload)
	}
	defer releaseBuffer(payload)
	return c.dispatchFrame(header, payload.data)
}

// dispatchFrame never blocks and does not retain payload.
func (c *Conn) dispatchFrame(header frameHeader, payload []byte) error {
	switch header.kind {
	case kindResponse, kindError:
		if call := c.removeOutgoing(header.callID); call != nil {
			call.result <- call.decodeResult(header.kind, payload)
		}
	case kindCancel:
		c.mutex.Lock()
		cancel := c.incoming[header.callID]
		c.mutex.Unlock()
		if cancel != nil {
			cancel()
		}
	case kindPing:
		c.enqueueControl(frameHeader{kind: kindPong}, nil)
	case kindPong:
	default:
		return fmt.Errorf("frame kind %d is unknown", header.kind)
	}
	return nil
}

func (call *outgoingCall) decodeResult(kind frameKind, payload []byte) (result error) {
	defer panics.Recover(&result, status.OutcomeUnknown)
	response := call.response
	if kind == kindError {
		failure := &status.Error{}
		response, result = failure, failure
	}
	rest, err := response.UnmarshalMsg(payload)
	if err == nil && len(rest) > 0 {
		_, err = call.spans.UnmarshalMsg(rest)
	}
	if err != nil {
		return status.Errorf(status.OutcomeUnknown, "decode %T: %v", response, err)
	}
	return result
}

// serveRequest releases payload before the handler starts. It returns errReaderReplaced or nil.
func (c *Conn) serveRequest(header frameHeader, payload *buffer) error {
	found, request, err := c.decodeRequest(header.methodID, payload.data)
	isShort := len(payload.data) <= maxDirectWriteBytes
	releaseBuffer(payload)
	switch {
	case err != nil:
		c.failCall(header.callID, err)
	case found.isInline && isShort && c.hasSpareCapacity():
		return c.runInline(header.callID, found, request)
	default:
		c.startHandler(header.callID, found, request)
	}
	return nil
}

func (c *Conn) decodeRequest(methodID uint8, payload []byte) (found *handler, request message, err error) {
	defer panics.Recover(&err, status.Invalid) // Decoding precedes the handler.
	found, err = c.mux.findHandler(methodID)
	if err != nil {
		return nil, nil, err
	}
	request = found.newRequest()
	if _, err := request.UnmarshalMsg(payload); err != nil {
		return nil, nil, status.Errorf(status.Invalid, "decode %T: %v", request, err)
	}
	return found, request, nil
}

// hasSpareCapacity reports whether one more call can run, and queue its response without waiting.
func (c *Conn) hasSpareCapacity() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.incoming) < maxIncomingCalls && !c.isQueueFullLocked()
}

func (c *Conn) startHandler(callID uint64, found *handler, request message) {
	ctx, cancel := context.WithCancel(context.Background())
	if err := c.addIncoming(callID, cancel); err != nil {
		cancel()
		c.failCall(callID, err)
		return
	}
	c.executor.Go(incomingCall{conn: c, id: callID, handler: found, request: request, ctx: ctx, cancel: cancel})
}

func (c *Conn) addIncoming(callID uint64, cancel context.CancelFunc) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.closed {
		return status.Errorf(status.Unavailable, "connection is closed")
	}
	if err := c.mux.getRefusal(); err != nil { // failIncomingCalls may have run since findHandler.
		return err
	}
	if len(c.incoming) >= maxIncomingCalls {
		return status.Errorf(status.Overloaded, "connection has %d running calls", maxIncomingCalls)
	}
	c.incoming[callID] = cancel
	return nil
}
