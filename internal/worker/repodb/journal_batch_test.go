package repodb

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/storage/durable/durabletest"
	"gitfleet/internal/support/threads"
)

func TestJournalBatch_Sync_isDurableOrFailsForEachFile(t *testing.T) {
	durabletest.RequireDurableOrError(t, func(directory string) func() error {
		var histories []*history
		for seed := range uint64(3) {
			h := newHistory(t, seed, 2, 100, 20)
			h.directory = directory
			require.NoError(t, h.checkpoint(1, 1))
			histories = append(histories, h)
		}
		return func() (err error) {
			var batch JournalBatch
			for _, h := range histories {
				isAppended, appendErr := batch.AppendEffects(directory, h.newRequest(2, 2))
				require.True(t, isAppended)
				err = errors.Join(err, appendErr)
			}
			return errors.Join(err, batch.Sync())
		}
	})
}

func TestAppendEffects_isABlockingCall(t *testing.T) {
	h := newHistory(t, 1, 2, 100, 20)
	h.directory = t.TempDir()
	require.NoError(t, h.checkpoint(1, 1))
	restore := durabletest.BlockWrites(t, GetPath(h.directory, h.repo))
	result := make(chan error, 1)
	go func() {
		_, err := AppendEffects(h.directory, h.newRequest(2, 2))
		result <- err
	}()
	require.Eventually(t, func() bool { return threads.CountBlockingCalls() == 1 }, time.Minute, time.Millisecond)
	restore()
	require.NoError(t, <-result)
	require.Zero(t, threads.CountBlockingCalls())
}
