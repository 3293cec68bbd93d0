package pack

import (
	"bytes"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
)

func TestEntryHeader_roundTrips(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 2000 {
		expected := EntryHeader{Kind: []Kind{1, 2, 3, 4, OffsetDelta, RefDelta}[random.IntN(6)], DataSize: random.Int64N(1 << random.IntN(40))}
		switch expected.Kind {
		case OffsetDelta:
			expected.BaseDistance = random.Int64N(1 << random.IntN(40))
		case RefDelta:
			expected.BaseID = object.NewID(bytes.Repeat([]byte{7}, 32))
		}
		encoded := AppendEntryHeader(nil, expected)
		actual, length, err := ParseEntryHeader(object.SHA256, append(encoded, 0xff))
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		require.Len(t, encoded, length)
		_, _, err = ParseEntryHeader(object.SHA256, encoded[:random.IntN(length)])
		require.ErrorIs(t, err, ErrInvalid)
	}
}

func TestOpenEntry_requiresTheDeclaredSize(t *testing.T) {
	for _, size := range []int64{0, 1, 96 << 10, 100_000} {
		var stream bytes.Buffer
		require.NoError(t, Deflate(&stream, bytes.NewReader(make([]byte, size))))
		for declaredSize := max(size-1, 0); declaredSize <= size+1; declaredSize++ {
			for _, source := range []io.ReaderAt{Bytes(stream.Bytes()), bytes.NewReader(stream.Bytes())} {
				var output bytes.Buffer
				_, err := OpenEntry(source, Entry{Length: int64(stream.Len()), DataSize: declaredSize}).WriteTo(&output)
				if declaredSize == size {
					require.NoError(t, err)
					require.EqualValues(t, size, output.Len())
				} else {
					require.ErrorIs(t, err, ErrInvalid)
				}
			}
		}
	}
}

func encodeDelta(baseSize, resultSize uint64, instructions ...byte) []byte {
	return append(binary.AppendUvarint(binary.AppendUvarint(nil, baseSize), resultSize), instructions...)
}

func TestApplyDelta_decodesSparseOperands(t *testing.T) {
	base := make([]byte, 0x20000)
	_, _ = rand.NewChaCha8([32]byte{}).Read(base)
	var result bytes.Buffer
	require.NoError(t, ApplyDelta(&result, base, encodeDelta(0x20000, 0x10201, 0x82, 0x01, 1, 'x', 0xa5, 0x03, 0x01, 0x02)))
	require.Equal(t, string(base[0x100:0x10100])+"x"+string(base[0x10003:0x10203]), result.String())
}

func TestApplyDelta_rejectsMalformedDeltas(t *testing.T) {
	for name, delta := range map[string][]byte{
		"no header":         {},
		"wrong base size":   encodeDelta(5, 0),
		"reserved opcode":   encodeDelta(4, 0, 0),
		"truncated insert":  encodeDelta(4, 2, 2, 'x'),
		"truncated copy":    encodeDelta(4, 2, 0x91, 0),
		"copy beyond base":  encodeDelta(4, 2, 0x91, 3, 2),
		"result too long":   encodeDelta(4, 1, 0x90, 2),
		"result too short":  encodeDelta(4, 3, 0x90, 2),
		"overflowing sizes": encodeDelta(4, 1<<63),
	} {
		require.ErrorIs(t, ApplyDelta(io.Discard, []byte("base"), delta), ErrInvalid, name)
	}
}

func FuzzApplyDelta(f *testing.F) {
	f.Add([]byte("base"), encodeDelta(4, 3, 0x91, 1, 2, 1, 'x'))
	f.Fuzz(func(t *testing.T, base, delta []byte) {
		var result bytes.Buffer
		err := ApplyDelta(&result, base, delta)
		_, declaredSize, _, _ := parseDeltaHeader(delta)
		if err == nil {
			require.EqualValues(t, declaredSize, result.Len())
		} else {
			require.ErrorIs(t, err, ErrInvalid)
			require.LessOrEqual(t, int64(result.Len()), declaredSize)
		}
	})
}
