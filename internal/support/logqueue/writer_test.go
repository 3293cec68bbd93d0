package logqueue

import (
	"bytes"
	"io"
	"sync/atomic"
	"syscall"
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

		go func() {
			synctest.Wait()
			output.Close()
		}()
		received, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.True(t, bytes.Equal(lines[:maxQueuedBytes], received))
	})
}

// limitedOutput fails with syscall.ENOSPC once content has capacity bytes.
type limitedOutput struct {
	content  []byte
	capacity atomic.Int64
}

func (o *limitedOutput) Write(data []byte) (int, error) {
	count := min(len(data), int(o.capacity.Load())-len(o.content))
	if o.content = append(o.content, data[:count]...); count < len(data) {
		return count, syscall.ENOSPC
	}
	return count, nil
}

func TestWriter_keepsLinesUntilAFullFileSystemHasSpace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output limitedOutput
		output.capacity.Store(3)
		writer := NewWriter(&output)
		_, _ = writer.Write([]byte("first\n"))
		_, _ = writer.Write([]byte("second\n"))
		time.Sleep(time.Minute)
		written, _ := writer.getFlushChannels()
		require.NotNil(t, written, "the lines are still queued")

		output.capacity.Store(100)
		writer.Flush()
		require.Equal(t, "first\nsecond\n", string(output.content))
	})
}
