package logqueue

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWriter_Write_returnsAfterOutputHasTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output bytes.Buffer
		writer := NewWriter(&output)
		for count := range 100 {
			_, _ = writer.Write([]byte("\n"))
			require.Equal(t, count+1, output.Len())
		}
	})
}

func TestWriter_queuesBoundedPrefixWhileOutputIsBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes = maxQueuedBytes / 16
		reader, output := io.Pipe()
		writer, start := NewWriter(output), time.Now()
		var lines []byte
		for index := range 32 {
			lines = append(lines, bytes.Repeat([]byte{byte(index)}, lineBytes)...)
			_, _ = writer.Write(lines[index*lineBytes:])
		}
		require.Equal(t, writeTimeout, time.Since(start))
		require.True(t, writer.IsBacklogged())

		go func() {
			synctest.Wait()
			output.Close()
		}()
		received, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(lines[:maxQueuedBytes], received))
		require.False(t, writer.IsBacklogged())
	})
}
