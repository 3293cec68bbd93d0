package auditlog

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/support/logqueue"
)

func TestLog_Flush_waitsForTheRemovalsOfAStalledDiskUpToATimeout(t *testing.T) {
	for _, stallDuration := range []time.Duration{time.Second, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			reader, disk := io.Pipe()
			log, start := openLog(t, t.TempDir(), io.Discard), time.Now()
			log.files = logqueue.NewWriter(disk)
			time.AfterFunc(stallDuration, func() { reader.Close() })
			record := log.NewRecord()
			record.Save("outcome", "unknown")
			record.Write("outcome", "applied")
			log.Flush()
			require.Equal(t, stallDuration < removalTimeout, log.files.IsEmpty())
			require.Less(t, time.Since(start), 2*removalTimeout)
			log.files.Flush()
		})
	}
}
