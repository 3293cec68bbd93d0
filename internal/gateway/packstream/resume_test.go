package packstream

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/chunkfile"
	"gitfleet/internal/storage/filetest"
	"gitfleet/internal/support/prerequisite"
)

const resumedPackBytes = 4 * chunkfile.ReadaheadChunks * chunkfile.ChunkBytes

// openDamagedStream returns a stream that fails near its end, because its extent has no other copy.
func (f *fixture) openDamagedStream(t *testing.T, content []byte) *Stream {
	stream, err := New(f.origin).Open(t.Context(), f.writePlan(t, content, true))
	require.NoError(t, err)
	filetest.FlipBit(t, stream.files[0].Path(), int64(len(content)-1))
	return stream
}

func TestStream_Send_resumesOnlyWithEqualBytes(t *testing.T) {
	prerequisite.SkipIfShort(t)
	f, content := newFixture(t), filetest.GenerateContent(resumedPackBytes)
	var expected bytes.Buffer
	_, err := f.sendPlan(f.writePlan(t, content, true), &expected, true)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		rebuilt     []byte
		expectedErr error
	}{
		"equal":            {content, nil},
		"other size":       {content[:len(content)-1], ErrPlanChanged},
		"other first byte": {append([]byte{^content[0]}, content[1:]...), ErrPlanChanged},
	} {
		var actual bytes.Buffer
		stream := f.openDamagedStream(t, content)
		t.Cleanup(stream.Close)
		err := stream.Send(&actual, true, func(bool) (*Stream, error) {
			require.NotZero(t, actual.Len())
			return f.Open(t.Context(), f.writePlan(t, test.rebuilt, true))
		})
		require.ErrorIs(t, err, test.expectedErr, name)
		require.True(t, bytes.HasPrefix(expected.Bytes(), actual.Bytes()), name)
		require.Equal(t, err == nil, actual.Len() == expected.Len(), name)
	}
}

func TestStream_Send_doesNotReplanAfterWriteError(t *testing.T) {
	f := newFixture(t)
	stream, err := f.Open(t.Context(), f.writePlan(t, []byte("content"), true))
	require.NoError(t, err)
	defer stream.Close()
	reader, writer := io.Pipe()
	require.NoError(t, reader.Close())
	require.Equal(t, io.ErrClosedPipe, stream.Send(writer, true, func(bool) (*Stream, error) { return nil, ErrPlanChanged }))
}

func TestStream_Send_skipsTheFirstVersionIfItsPlansMakeNoProgress(t *testing.T) {
	prerequisite.SkipIfShort(t)
	f, content := newFixture(t), filetest.GenerateContent(resumedPackBytes)
	var expected, actual bytes.Buffer
	_, err := f.sendPlan(f.writePlan(t, content, true), &expected, true)
	require.NoError(t, err)
	stream := f.openDamagedStream(t, content)
	defer stream.Close()
	require.NoError(t, stream.Send(&actual, true, func(skipsFirstVersion bool) (*Stream, error) {
		if !skipsFirstVersion {
			return f.openDamagedStream(t, content), nil
		}
		return f.Open(t.Context(), f.writePlan(t, content, true))
	}))
	require.True(t, bytes.Equal(expected.Bytes(), actual.Bytes()))
}
