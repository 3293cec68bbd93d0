package object

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

// MarshalMsg implements msgp.Marshaler. It encodes only Bytes, because most ids in a ref update
// are zero or have 20 bytes.
func (id *ID) MarshalMsg(output []byte) ([]byte, error) {
	return msgp.AppendBytes(output, id.Bytes()), nil
}

// UnmarshalMsg implements msgp.Unmarshaler.
func (id *ID) UnmarshalMsg(input []byte) ([]byte, error) {
	hash, rest, err := msgp.ReadBytesZC(input)
	if err != nil {
		return input, err
	}
	if size := len(hash); size != 0 && size != SHA1.Size() && size != SHA256.Size() {
		return input, fmt.Errorf("object id has %d bytes, expected 0, %d or %d", size, SHA1.Size(), SHA256.Size())
	}
	*id = NewID(hash)
	return rest, nil
}

// Msgsize implements msgp.Sizer.
func (id *ID) Msgsize() int { return 2 + len(id.Bytes()) }
