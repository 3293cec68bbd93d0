package layer

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tinylib/msgp/msgp"

	"gitfleet/internal/git/object"
	"gitfleet/internal/model"
)

func TestRun_hasTheEncodingOfItsEntries(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 0))
		generateID := func() object.ID {
			size := []int{0, object.SHA1.Size(), object.SHA256.Size()}[random.IntN(3)]
			return object.NewID(bytes.Repeat([]byte{byte(1 + random.IntN(255))}, size))
		}
		entries := make([]RefEntry, seed%20)
		expected := msgp.AppendArrayHeader(nil, uint32(len(entries)))
		for index := range entries {
			name := fmt.Sprintf("%02d%s", index, strings.Repeat("x", random.IntN(300)))
			entries[index] = RefEntry{model.Ref{Name: name, ID: generateID(), Peeled: generateID()}, random.IntN(2) == 0}
			expected = append(expected, Encode(&entries[index])[1:]...)
		}
		original, decoded := newRun(entries), new(run)
		encoded := Encode(original)[1:]
		require.Equal(t, expected, encoded, "seed %d", seed)
		require.LessOrEqual(t, len(encoded), original.Msgsize())

		rest, err := decoded.UnmarshalMsg(encoded)
		require.NoError(t, err)
		require.Empty(t, rest)
		clear(encoded)
		require.Equal(t, original, decoded, "seed %d", seed)

		for length := range expected {
			_, err := new(run).UnmarshalMsg(expected[:length])
			require.Error(t, err)
		}
	}
}
