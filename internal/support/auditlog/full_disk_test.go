package auditlog

import (
	"bytes"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// fullDiskOutput fails with syscall.ENOSPC until hasSpace is set.
type fullDiskOutput struct {
	content  bytes.Buffer
	hasSpace atomic.Bool
}

func (o *fullDiskOutput) Write(data []byte) (int, error) {
	if !o.hasSpace.Load() {
		return 0, syscall.ENOSPC
	}
	return o.content.Write(data)
}

func TestLog_fullOutputDiskBlocksNothingAndLosesNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 10 // The queue takes 8 of these records.
		var output fullDiskOutput
		directory := t.TempDir()
		log := openLog(t, directory, &output)
		for range recordCount {
			log.NewRecord().Write("path", strings.Repeat("x", 1<<20))
		}
		assert.False(t, log.output.IsBacklogged())
		time.Sleep(time.Second)
		if assert.True(t, log.queuedRecords.TryLock(), "Flush would wait for free space") {
			log.queuedRecords.Unlock()
			log.Flush()
		}
		assert.Len(t, listFiles(t, directory), recordCount)

		output.hasSpace.Store(true)
		time.Sleep(time.Second)
		require.Len(t, listFiles(t, directory), 2)
		openLog(t, directory, &output).Flush()
		require.Equal(t, recordCount, strings.Count(output.content.String(), "msg=audit"))
		require.Empty(t, listFiles(t, directory))
	})
}
