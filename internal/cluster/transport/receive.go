package transport

import (
	"context"
	"fmt"
	"io"
	"slices"

	"gitfleet/internal/support/panics"
	"gitfleet/internal/support/status"
)

// maxIncomingCalls limits the running handlers of one connection.
const maxIncomingCalls = 16384

func (c *Conn) readFrames() error {
	var encoded [headerBytes]byte
	if err := c.readFull(encoded[:len(preamble)]); err != nil {
		return err
	}
	if actual := string(encoded[:len(preamble)]); actual != preamble {
		return fmt.Errorf("connection preamble is %q, expected %q", actual, preamble)
	}
	for {
		if err := c.readFull(encoded[:]); err != nil {
			return err
		}
		if err := c.readPayload(parseHeader(&encoded)); err != nil {
			return err
		}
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
	defer releaseBuffer(payload)
	payload.data = slices.Grow(payload.data, length)[:length]
	if err := c.readFull(payload.data); err != nil {
		return err
	}
	return c.dispatchFrame(header, payload.data)
}

// dispatchFrame never blocks and does not retain payload.
func (c *Conn) dispatchFrame(header frameHeader, payload []byte) error {
	switch header.kind {
	case kindRequest:
		if err := c.startHandler(header, payload); err != nil {
			c.enqueueControl(frameHeader{kind: kindError, callID: header.callID}, truncateError(err))
		}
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
		_, err = call.stages.UnmarshalMsg(rest)
	}
	if err != nil {
		return status.Errorf(status.OutcomeUnknown, "decode %T: %v", response, err)
	}
	return result
}

func (c *Conn) startHandler(header frameHeader, payload []byte) (err error) {
	defer panics.Recover(&err, status.Invalid) // Decoding precedes the handler.
	found, err := c.mux.findHandler(header.methodID)
	if err != nil {
		return err
	}
	request := found.newRequest()
	if _, err := request.UnmarshalMsg(payload); err != nil {
		return status.Errorf(status.Invalid, "decode %T: %v", request, err)
	}
	if found.isInline {
		return c.runInline(header.callID, found, request)
	}
	ctx, cancel := context.WithCancel(context.Background())
	if err := c.addIncoming(header.callID, cancel); err != nil {
		cancel()
		return err
	}
	c.executor.Go(incomingCall{conn: c, id: header.callID, handler: found, request: request, ctx: ctx, cancel: cancel})
	return nil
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
