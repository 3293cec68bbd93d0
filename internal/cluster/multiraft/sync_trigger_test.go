package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSyncTrigger_defersOnlyProposalsBetweenFrequentSyncs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		trigger := newSyncTrigger()
		appendRecords := func(deferrableByTask ...bool) {
			for _, isDeferrable := range deferrableByTask {
				trigger.recordTask(isDeferrable)
			}
			trigger.scheduleSync(trigger.endOffset + 1)
		}
		measureDelay := func(deferrableByTask ...bool) time.Duration {
			start := time.Now()
			appendRecords(deferrableByTask...)
			<-trigger.signal
			trigger.beginSync()
			return time.Since(start)
		}
		require.Zero(t, measureDelay(true), "an idle node")
		require.Zero(t, measureDelay(false))
		require.Zero(t, measureDelay(), "a task of another kind")
		require.Zero(t, measureDelay(false, true))
		require.Equal(t, maxSyncDeferral, measureDelay(true))
		time.Sleep(time.Millisecond)
		require.Zero(t, measureDelay(true), "the other syncs have ended")

		require.Zero(t, measureDelay(false))
		appendRecords(true)
		time.Sleep(time.Millisecond)
		require.Equal(t, maxSyncDeferral-time.Millisecond, measureDelay(true), "the oldest record sets the deadline")

		require.Zero(t, measureDelay(false))
		appendRecords(true)
		require.Zero(t, measureDelay(false))
		trigger.scheduleSync(trigger.endOffset)
		time.Sleep(2 * maxSyncDeferral)
		require.Empty(t, trigger.signal, "the deferred records have shared a sync")
	})
}
