package inflate

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"testing"
	"testing/iotest"

	klauspost "github.com/klauspost/compress/zlib"
	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/prerequisite"
)

func decodeStream(decoder *Decoder, input *Input, content []byte) ([]byte, error) {
	decoder.Reset(input)
	for {
		chunk, isLast, err := decoder.DecodeChunk()
		if content = append(content, chunk...); isLast || err != nil {
			return content, err
		}
	}
}

func encodeStream(t testing.TB, content []byte, level int) []byte {
	var stream bytes.Buffer
	writer, err := zlib.NewWriterLevel(&stream, level)
	require.NoError(t, err)
	_, err = writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return stream.Bytes()
}

// generateContent mixes matches of every length and distance with literals whose skewed
// distribution produces codes longer than the tables' index.
func generateContent(random *rand.Rand, size int) []byte {
	var content []byte
	for len(content) < size {
		for range 1 + random.IntN(8) {
			content = append(content, byte(8*bits.TrailingZeros32(random.Uint32())+random.IntN(8)))
		}
		distance := 1 + random.IntN(min(len(content), 1<<random.IntN(16)))
		for range random.IntN(1 << random.IntN(10)) {
			content = append(content, content[len(content)-distance])
		}
	}
	return content[:size]
}

func TestDecoder_decodesConsecutiveStreams(t *testing.T) {
	prerequisite.SkipIfShort(t)
	random := rand.New(rand.NewPCG(1, 1))
	var streams []byte
	var contents [][]byte
	for range 500 {
		content := generateContent(random, random.IntN(1<<random.IntN(20)))
		contents = append(contents, content)
		streams = append(streams, encodeStream(t, content, zlib.HuffmanOnly+random.IntN(12))...)
	}
	input, decoder := new(Input), new(Decoder)
	for _, wrapReader := range []func(io.Reader) io.Reader{iotest.DataErrReader, iotest.OneByteReader, iotest.HalfReader} {
		input.Reset(wrapReader(bytes.NewReader(streams)))
		for _, expected := range contents {
			actual, err := decodeStream(decoder, input, nil)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
		}
		require.EqualValues(t, len(streams), input.GetOffset())
	}
}

func requireSameResultAsStandardLibrary(t *testing.T, decoder *Decoder, input *Input, stream []byte) {
	input.Reset(bytes.NewReader(stream))
	actual, err := decodeStream(decoder, input, nil)
	var expected []byte
	source := bytes.NewReader(stream)
	reference, referenceErr := zlib.NewReader(source)
	if referenceErr == nil {
		expected, referenceErr = io.ReadAll(reference)
	}
	// The standard library accepts an empty preset dictionary, which git does not.
	if referenceErr != nil || stream[1]&0x20 != 0 {
		require.ErrorIs(t, err, ErrCorrupt)
		// Reaching the checksum means that every block was accepted.
		if errors.Is(err, errChecksum) {
			require.ErrorIs(t, referenceErr, zlib.ErrChecksum)
		}
		return
	}
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual))
	require.EqualValues(t, len(stream)-source.Len(), input.GetOffset())
}

func TestDecoder_rejectsDamagedStreams(t *testing.T) {
	random, input, decoder := rand.New(rand.NewPCG(2, 2)), new(Input), new(Decoder)
	for range 50 {
		stream := encodeStream(t, generateContent(random, random.IntN(1<<random.IntN(12))), random.IntN(10))
		for bit := range 8 * min(len(stream), 200) {
			stream[bit/8] ^= 1 << (bit % 8)
			requireSameResultAsStandardLibrary(t, decoder, input, stream)
			stream[bit/8] ^= 1 << (bit % 8)
		}
		for length := range stream {
			requireSameResultAsStandardLibrary(t, decoder, input, stream[:length])
		}
	}
}

func FuzzDecoder(f *testing.F) {
	random, input, decoder := rand.New(rand.NewPCG(3, 3)), new(Input), new(Decoder)
	for level := range 10 {
		f.Add(encodeStream(f, generateContent(random, 10<<level), level))
	}
	f.Fuzz(func(t *testing.T, stream []byte) { requireSameResultAsStandardLibrary(t, decoder, input, stream) })
}

// BenchmarkDecoder inflates 1,000 different text files of 4 KB.
func BenchmarkDecoder(b *testing.B) {
	const streamCount, size = 1000, 4096
	random := rand.New(rand.NewPCG(4, 4))
	var streams []byte
	for range streamCount {
		var text []byte
		for len(text) < size {
			text = fmt.Appendf(text, "%x ", uint32(random.IntN(2000)>>random.IntN(8))*2654435761)
		}
		streams = append(streams, encodeStream(b, text[:size], zlib.DefaultCompression)...)
	}
	content := make([]byte, size+1)
	b.Run("gitfleet", func(b *testing.B) {
		b.SetBytes(streamCount * size)
		input, decoder := new(Input), new(Decoder)
		for b.Loop() {
			input.Reset(bytes.NewReader(streams))
			for range streamCount {
				_, err := decodeStream(decoder, input, content[:0])
				require.NoError(b, err)
			}
		}
	})
	b.Run("klauspost", func(b *testing.B) {
		b.SetBytes(streamCount * size)
		decoder, err := klauspost.NewReader(bytes.NewReader(streams))
		require.NoError(b, err)
		for b.Loop() {
			input := bytes.NewReader(streams)
			for range streamCount {
				err := decoder.(klauspost.Resetter).Reset(input, nil)
				if err == nil {
					_, err = io.Copy(io.Discard, decoder)
				}
				require.NoError(b, err)
			}
		}
	})
}
