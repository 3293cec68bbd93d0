package pagedelta

import (
	"bytes"
	"io"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/worker/repodb"
)

func TestDecode_restoresTheTargetOrFails(t *testing.T) {
	for seed := range byte(200) {
		source := rand.NewChaCha8([32]byte{seed})
		random := rand.New(source)
		generateBytes := func(size int) []byte {
			data := make([]byte, size)
			_, _ = source.Read(data)
			return data
		}
		basePageCount := 2 + random.IntN(40)
		base := generateBytes(basePageCount*repodb.PageSize + random.IntN(repodb.PageSize))
		var target []byte
		newPageCount := 0
		for range random.IntN(80) {
			page := generateBytes(repodb.PageSize)
			if random.IntN(4) == 0 {
				newPageCount++
			} else {
				copy(page[pointerSize:], base[(1+random.IntN(basePageCount-1))*repodb.PageSize+pointerSize:])
			}
			target = append(target, page...)
		}
		target = append(append(target, base[:repodb.PageSize]...), generateBytes(random.IntN(2)*random.IntN(repodb.PageSize))...)

		var encoded, decoded bytes.Buffer
		require.NoError(t, Encode(&encoded, bytes.NewReader(base), bytes.NewReader(target)))
		delta := encoded.Bytes()
		require.Less(t, len(delta), (newPageCount+3)*repodb.PageSize, "seed %d", seed)
		copy(base, generateBytes(100)) // A checkpoint changes the header.
		require.NoError(t, Decode(&decoded, bytes.NewReader(base), bytes.NewReader(delta)))
		require.True(t, bytes.Equal(target, decoded.Bytes()), "seed %d", seed)

		require.Error(t, Decode(io.Discard, bytes.NewReader(base), bytes.NewReader(delta[:random.IntN(len(delta))])), "seed %d", seed)
		delta[random.IntN(len(delta))] ^= 1 << random.IntN(8)
		require.Error(t, Decode(io.Discard, bytes.NewReader(base), bytes.NewReader(delta)), "seed %d", seed)
	}
}

func TestEncode_failsForATruncatedStream(t *testing.T) {
	target := io.MultiReader(bytes.NewReader(make([]byte, 3000)), iotest.ErrReader(io.ErrUnexpectedEOF))
	require.ErrorIs(t, Encode(io.Discard, bytes.NewReader(nil), target), io.ErrUnexpectedEOF)
}
