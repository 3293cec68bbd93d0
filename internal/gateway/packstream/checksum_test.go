package packstream

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/object"
	"gitfleet/internal/storage/filetest"
)

func TestStream_Send_finishesWhileTheHashingStreamIsStalled(t *testing.T) {
	f := newFixture(t)
	for _, format := range []object.Format{object.SHA1, object.SHA256} {
		plan := f.writePlan(t, filetest.GenerateContent(3*bufferBytes), true)
		plan.Format = format
		reader, writer := io.Pipe()
		go func() {
			_, err := f.sendPlan(plan, writer, true)
			writer.CloseWithError(err)
		}()
		var stalled, overtaking bytes.Buffer
		_, err := io.CopyN(&stalled, reader, 1)
		require.NoError(t, err)
		_, err = f.sendPlan(plan, &overtaking, true)
		require.NoError(t, err)
		_, err = io.Copy(&stalled, reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(stalled.Bytes(), overtaking.Bytes()), "format %v", format)
	}
}
