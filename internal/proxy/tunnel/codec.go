package tunnel

import (
	"sync"

	"google.golang.org/grpc/mem"
)

const (
	// Path is requested with the header "Upgrade: " + Protocol.
	Path     = "/v1/tunnel"
	Protocol = "gitfleet-tunnel"

	// ReusableField marks the capabilities of protocol v2 if they are the same for as long as the token is valid.
	ReusableField = "X-Gitfleet-Reusable"
	// RefusalField is in a 504 for a push that may be a copy, if this transmission was certainly not applied. It has the
	// status that the transmission would otherwise get.
	RefusalField = "X-Gitfleet-Refusal"

	serviceName = "gitfleet.Tunnel"
	methodName  = "Exchange"

	// MaxDataBytes limits Frame.Data.
	MaxDataBytes = 32 << 10
	// MediumResponseBytes lie between the first two Frame.AwaitsRoom of a response.
	MediumResponseBytes = 224 << 10
	// feedFrameBytes is smaller than MaxDataBytes, because every client of a proxy can have a stalled feed.
	feedFrameBytes = 8 << 10
	// maxFrameBytes leaves room for the largest head that httpserver accepts.
	maxFrameBytes = 128 << 10
	// requestWindowBytes and responseWindowBytes may be in transit or unread on each stream.
	requestWindowBytes  = 256 << 10
	responseWindowBytes = 512 << 10
	// connectionWindowBytes bounds only what is in transit. It is large so that updates are rare.
	connectionWindowBytes = 4 << 20
	writeBufferBytes      = 128 << 10
	maxStreamCount        = 4096
)

// framePool implements mem.BufferPool. gRPC's own would clear a buffer of 1 MiB for each full frame.
type framePool struct{}

// A buffer has one of these capacities, unless it is larger. gRPC returns none of up to 1 KiB to its pool.
const (
	smallFrameBytes = 4 << 10
	fullFrameBytes  = MaxDataBytes + 2<<10
)

var (
	smallFrameBuffers = sync.Pool{New: func() any { return new(make([]byte, smallFrameBytes)) }}
	fullFrameBuffers  = sync.Pool{New: func() any { return new(make([]byte, fullFrameBytes)) }}
)

func (framePool) Get(length int) (buffer *[]byte) {
	switch {
	case length <= smallFrameBytes:
		buffer = smallFrameBuffers.Get().(*[]byte)
	case length >= MaxDataBytes/4 && length <= fullFrameBytes:
		buffer = fullFrameBuffers.Get().(*[]byte)
	default:
		return new(make([]byte, length))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

func (framePool) Put(buffer *[]byte) {
	switch cap(*buffer) {
	case smallFrameBytes:
		smallFrameBuffers.Put(buffer)
	case fullFrameBytes:
		fullFrameBuffers.Put(buffer)
	}
}

// codec implements encoding.CodecV2 for a *Frame.
type codec struct{}

func (codec) Name() string { return "msgp" }

func (codec) Marshal(message any) (_ mem.BufferSlice, err error) {
	frame := message.(*Frame)
	buffer := framePool{}.Get(frame.Msgsize())
	*buffer, err = frame.MarshalMsg((*buffer)[:0])
	return mem.BufferSlice{mem.NewBuffer(buffer, framePool{})}, err
}

// Unmarshal reuses the memory of Frame.Data.
func (codec) Unmarshal(data mem.BufferSlice, message any) error {
	buffer := data.MaterializeToBuffer(framePool{})
	defer buffer.Free()
	frame := message.(*Frame)
	*frame = Frame{Data: frame.Data[:0]}
	_, err := frame.UnmarshalMsg(buffer.ReadOnlyData())
	return err
}
