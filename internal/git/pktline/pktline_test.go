package pktline

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCut_invalidInput(t *testing.T) {
	for input, expected := range map[string]error{
		"": io.EOF, "00": io.ErrUnexpectedEOF, "0006a": io.ErrUnexpectedEOF,
		"0003": ErrMalformed, "fff1": ErrMalformed, "PACK": ErrMalformed,
	} {
		_, _, _, err := Cut([]byte(input))
		require.ErrorIs(t, err, expected, input)
	}
}

func TestAppendBand_splitsLongData(t *testing.T) {
	data := bytes.Repeat([]byte("x"), MaxBandPayload+1)
	require.Equal(t, "fff0\x02"+string(data[1:])+"0006\x02x", string(AppendBand(nil, ProgressBand, data)))
}

// FuzzReader checks that Reader agrees with Cut and never reads past a packet.
func FuzzReader(f *testing.F) {
	f.Add(AppendFlush(AppendLine(AppendDelimiter(nil), "want ", "id")))
	f.Add([]byte("00040005"))
	f.Add([]byte("000Aupper\nPACK"))
	f.Fuzz(func(t *testing.T, input []byte) {
		source := bytes.NewReader(input)
		reader := NewReader(source)
		for {
			expectedKind, expectedPayload, rest, expectedErr := Cut(input)
			kind, payload, err := reader.ReadPacket()
			require.Equal(t, expectedErr, err)
			if err != nil {
				return
			}
			require.Equal(t, expectedKind, kind)
			require.Equal(t, string(expectedPayload), string(payload))
			require.Equal(t, len(rest), source.Len())
			input = rest
		}
	})
}
