package tunnel

import (
	"google.golang.org/grpc/mem"
)

const (
	// Path is requested with the header "Upgrade: " + Protocol.
	Path     = "/v1/tunnel"
	Protocol = "gitfleet-tunnel"

	// ReusableField marks the capabilities of protocol v2 if they are the same for as long as the token is valid.
	ReusableField = "X-Gitfleet-Reusable"

	serviceName = "gitfleet.Tunnel"
	methodName  = "Exchange"

	// MaxDataBytes limits Frame.Data.
	MaxDataBytes = 32 << 10
	// maxFrameBytes leaves room for the largest head that httpserver accepts.
	maxFrameBytes = 128 << 10
	// streamWindowBytes may be in transit or unread on each stream.
	streamWindowBytes = 256 << 10
	// connectionWindowBytes bounds only what is in transit. It is large so that updates are rare.
	connectionWindowBytes = 4 << 20
	writeBufferBytes      = 128 << 10
	maxStreamCount        = 4096
)

// codec implements encoding.CodecV2 for a *Frame.
type codec struct{}

func (codec) Name() string { return "msgp" }

func (codec) Marshal(message any) (mem.BufferSlice, error) {
	frame := message.(*Frame)
	size := frame.Msgsize()
	if size < MaxDataBytes/4 {
		encoded, err := frame.MarshalMsg(make([]byte, 0, size))
		return mem.BufferSlice{mem.SliceBuffer(encoded)}, err
	}
	pool := mem.DefaultBufferPool()
	buffer := pool.Get(size)
	var err error
	*buffer, err = frame.MarshalMsg((*buffer)[:0])
	return mem.BufferSlice{mem.NewBuffer(buffer, pool)}, err
}

// Unmarshal reuses the memory of Frame.Data.
func (codec) Unmarshal(data mem.BufferSlice, message any) error {
	buffer := data.MaterializeToBuffer(mem.DefaultBufferPool())
	defer buffer.Free()
	frame := message.(*Frame)
	*frame = Frame{Data: frame.Data[:0]}
	_, err := frame.UnmarshalMsg(buffer.ReadOnlyData())
	return err
}
