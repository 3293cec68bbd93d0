package object

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"
)

func TestID_UnmarshalMsg_acceptsOnlyWhatMarshalMsgProduces(t *testing.T) {
	for size := range 40 {
		encoded := msgp.AppendBytes(nil, bytes.Repeat([]byte{7}, size))
		id := NewID(bytes.Repeat([]byte{1}, SHA256.Size()))
		_, err := id.UnmarshalMsg(encoded)
		if size != 0 && size != SHA1.Size() && size != SHA256.Size() {
			require.Error(t, err)
			continue
		}
		require.NoError(t, err)
		actual, err := id.MarshalMsg(nil)
		require.NoError(t, err)
		require.Equal(t, encoded, actual)
		require.Len(t, encoded, id.Msgsize())
	}
}
