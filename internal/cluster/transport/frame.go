package transport

import (
	"encoding/binary"
	"sync"

	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/support/status"
)

// MaxPayloadBytes limits an encoded request, response or one-way message.
const MaxPayloadBytes = 64 << 20

const (
	// preamble starts each direction of a connection. Its last byte is the wire version.
	preamble = "GFRP\x01"
	// A header is the payload length (4 bytes), the kind, the method id and the call id (8 bytes).
	headerBytes          = 14
	pooledBufferBytes    = 128 << 10
	maxPooledBufferBytes = 4 << 20
)

type frameKind uint8

const (
	kindRequest frameKind = iota + 1
	kindResponse
	kindError
	kindCancel
	kindMessage
	kindPing
	kindPong
)

type frameHeader struct {
	kind     frameKind
	methodID uint8
	callID   uint64
}

func appendHeader(output []byte, header frameHeader, payloadLength int) []byte {
	output = binary.BigEndian.AppendUint32(output, uint32(payloadLength))
	output = append(output, byte(header.kind), header.methodID)
	return binary.BigEndian.AppendUint64(output, header.callID)
}

func parseHeader(input *[headerBytes]byte) (header frameHeader, payloadLength int) {
	header = frameHeader{kind: frameKind(input[4]), methodID: input[5], callID: binary.BigEndian.Uint64(input[6:])}
	return header, int(binary.BigEndian.Uint32(input[:]))
}

// appendFrame encodes a frame with an optional body. On error it returns output unchanged.
func appendFrame(output []byte, header frameHeader, body msgp.Marshaler) ([]byte, error) {
	extended := appendHeader(output, header, 0)
	if body == nil {
		return extended, nil
	}
	extended, err := body.MarshalMsg(extended)
	if err != nil {
		return output, status.Errorf(status.Internal, "encode %T: %v", body, err)
	}
	length := len(extended) - len(output) - headerBytes
	if length > MaxPayloadBytes {
		return output, status.Errorf(status.LimitExceeded, "%T has %d bytes, the limit is %d", body, length, MaxPayloadBytes)
	}
	binary.BigEndian.PutUint32(extended[len(output):], uint32(length))
	return extended, nil
}

// buffer is held only while it contains data, so an idle connection holds none.
type buffer struct{ data []byte }

var bufferPool = sync.Pool{New: func() any { return &buffer{data: make([]byte, 0, pooledBufferBytes)} }}

func acquireBuffer() *buffer { return bufferPool.Get().(*buffer) }

func releaseBuffer(released *buffer) {
	if cap(released.data) <= maxPooledBufferBytes {
		released.data = released.data[:0]
		bufferPool.Put(released)
	}
}
