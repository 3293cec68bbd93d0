package pack

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func generateText(random *rand.Rand, size, alphabetSize int) []byte {
	text := make([]byte, size)
	for index := range text {
		text[index] = byte(random.IntN(alphabetSize))
	}
	return text
}

func requireDelta(t *testing.T, base, target []byte) []byte {
	delta, isEncoded := AppendDelta(nil, base, target, math.MaxInt32)
	require.True(t, isEncoded)
	var result bytes.Buffer
	require.NoError(t, ApplyDelta(&result, base, delta))
	require.True(t, bytes.Equal(target, result.Bytes()))
	return delta
}

func TestAppendDelta_roundTripsAndFindsEdits(t *testing.T) {
	const maxEditBytes, maxInstructionBytes = 200, 64
	random := rand.New(rand.NewPCG(1, 1))
	for range 1000 {
		alphabetSize, editCount := []int{1, 2, 256}[random.IntN(3)], random.IntN(8)
		base := generateText(random, random.IntN(1<<random.IntN(19)), alphabetSize)
		target := slices.Clone(base)
		for range editCount {
			start := random.IntN(len(target) + 1)
			end := min(start+random.IntN(maxEditBytes), len(target))
			if random.IntN(4) == 0 {
				target = slices.Concat(target[start:], target[:start])
			} else {
				target = slices.Replace(target, start, end, generateText(random, random.IntN(maxEditBytes), alphabetSize)...)
			}
		}
		delta := requireDelta(t, base, target)
		if alphabetSize == 256 {
			require.LessOrEqual(t, len(delta), maxInstructionBytes+editCount*(maxEditBytes+maxInstructionBytes))
		}
		_, isEncoded := AppendDelta(nil, base, target, len(delta)-1)
		require.False(t, isEncoded)
	}
}

func TestAppendDelta_indexesLargeBaseSparsely(t *testing.T) {
	base := generateText(rand.New(rand.NewPCG(1, 1)), 3*maxIndexedBlocks*blockBytes, 256)
	require.Less(t, len(requireDelta(t, base, slices.Concat(base[len(base)/3:], base[:len(base)/3]))), 2000)
}

func FuzzAppendDelta(f *testing.F) {
	f.Add([]byte("0123456789abcdef0123456789ABCDEF"), []byte("x0123456789ABCDEF0123456789abcdefy"))
	f.Fuzz(func(t *testing.T, base, target []byte) { requireDelta(t, base, target) })
}

func BenchmarkAppendDelta_unrelated(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	base, target := generateText(random, 1<<20, 256), generateText(random, 1<<20, 256)
	b.SetBytes(int64(len(target)))
	for b.Loop() {
		AppendDelta(nil, base, target, len(target)/2)
	}
}
