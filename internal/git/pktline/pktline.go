// Package pktline encodes and decodes Git's pkt-line framing: four hexadecimal digits
// of length, which count themselves, followed by the payload.
package pktline

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
)

// Size limits in bytes.
const (
	HeaderSize     = 4
	MaxLength      = 65520
	MaxPayload     = MaxLength - HeaderSize
	MaxBandPayload = MaxPayload - 1
)

// Kind distinguishes data packets from the special packets, which have no payload.
type Kind uint8

// The packet kinds.
const (
	Data Kind = iota
	Flush
	Delimiter
)

// ErrMalformed is wrapped by the errors that report an invalid length header.
var ErrMalformed = errors.New("malformed pkt-line")

func parseHeader(header []byte) (kind Kind, payloadLength int, err error) {
	var decoded [2]byte
	if _, err := hex.Decode(decoded[:], header[:HeaderSize]); err == nil {
		switch length := int(decoded[0])<<8 | int(decoded[1]); {
		case length == 0:
			return Flush, 0, nil
		case length == 1:
			return Delimiter, 0, nil
		case length >= HeaderSize && length <= MaxLength:
			return Data, length - HeaderSize, nil
		}
	}
	return 0, 0, fmt.Errorf("%w: invalid length %q", ErrMalformed, string(header[:HeaderSize]))
}

// Cut splits the first packet from buffer. The payload aliases buffer. The error is
// io.EOF if buffer is empty and io.ErrUnexpectedEOF if it ends inside the packet.
func Cut(buffer []byte) (kind Kind, payload, rest []byte, err error) {
	if len(buffer) == 0 {
		return 0, nil, nil, io.EOF
	}
	if len(buffer) < HeaderSize {
		return 0, nil, nil, io.ErrUnexpectedEOF
	}
	kind, length, err := parseHeader(buffer)
	if err != nil {
		return 0, nil, nil, err
	}
	end := HeaderSize + length
	if len(buffer) < end {
		return 0, nil, nil, io.ErrUnexpectedEOF
	}
	return kind, buffer[HeaderSize:end], buffer[end:], nil
}

// Reader reads packets from a stream. It never reads past the packet that it returns,
// so a caller can continue on the underlying reader.
type Reader struct {
	source io.Reader
	buffer []byte
}

// NewReader returns a Reader of source.
func NewReader(source io.Reader) *Reader {
	return &Reader{source: source, buffer: make([]byte, 256)}
}

// ReadPacket returns the next packet, whose payload is valid until the next call. The
// error is io.EOF between packets and io.ErrUnexpectedEOF inside one.
func (r *Reader) ReadPacket() (Kind, []byte, error) {
	header := r.buffer[:HeaderSize]
	if _, err := io.ReadFull(r.source, header); err != nil {
		return 0, nil, err
	}
	kind, length, err := parseHeader(header)
	if err != nil {
		return 0, nil, err
	}
	r.buffer = slices.Grow(r.buffer[:0], length)[:length]
	if _, err := io.ReadFull(r.source, r.buffer); err != nil {
		if errors.Is(err, io.EOF) {
			err = io.ErrUnexpectedEOF
		}
		return 0, nil, err
	}
	return kind, r.buffer, nil
}

// TrimNewline removes the optional final newline of a text payload.
func TrimNewline(payload []byte) []byte {
	if last := len(payload) - 1; last >= 0 && payload[last] == '\n' {
		return payload[:last]
	}
	return payload
}
