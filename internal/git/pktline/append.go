package pktline

import "slices"

// Band is a side-band channel.
type Band byte

// The side-band channels.
const (
	DataBand     Band = 1
	ProgressBand Band = 2
	ErrorBand    Band = 3
)

// Complete encoded packets.
const (
	FlushPacket     = "0000"
	DelimiterPacket = "0001"
	// KeepalivePacket is an empty packet on DataBand.
	KeepalivePacket = "0005\x01"
)

// Begin reserves the header of a packet. The caller appends a payload of at most
// MaxPayload bytes and passes start to End.
func Begin(buffer []byte) (extended []byte, start int) {
	return append(buffer, FlushPacket...), len(buffer)
}

// End completes the packet that occupies buffer[start:].
func End(buffer []byte, start int) []byte {
	PutHeader(buffer[start:], len(buffer)-start)
	return buffer
}

// EndLine appends a newline and completes the packet that occupies buffer[start:].
func EndLine(buffer []byte, start int) []byte { return End(append(buffer, '\n'), start) }

// PutHeader writes length, which includes HeaderSize, to the start of packet.
func PutHeader(packet []byte, length int) {
	const digits = "0123456789abcdef"
	for index := range HeaderSize {
		packet[index] = digits[length>>(12-4*index)&0xf]
	}
}

// AppendLine appends one packet whose payload is the concatenated parts and a newline.
func AppendLine(buffer []byte, parts ...string) []byte {
	buffer, start := Begin(buffer)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return EndLine(buffer, start)
}

// AppendFlush appends a flush packet.
func AppendFlush(buffer []byte) []byte { return append(buffer, FlushPacket...) }

// AppendDelimiter appends a protocol v2 section delimiter.
func AppendDelimiter(buffer []byte) []byte { return append(buffer, DelimiterPacket...) }

// AppendBand appends data on band, in as many packets as it needs.
func AppendBand(buffer []byte, band Band, data []byte) []byte {
	buffer = slices.Grow(buffer, len(data)+(len(data)/MaxBandPayload+1)*len("0000\x01")+len(FlushPacket))
	for chunk := range slices.Chunk(data, MaxBandPayload) {
		var start int
		buffer, start = Begin(buffer)
		buffer = End(append(append(buffer, byte(band)), chunk...), start)
	}
	return buffer
}
