package pushdedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestState_PrepareSearch_leavesOnlyLaterEventsToTheCheck(t *testing.T) {
	t.Parallel()
	for _, original := range []string{"none", "before the search", "after the search"} {
		r := newModelRepository()
		r.commitChanges(pusher, takeLock)
		r.commitChanges(other, releaseLock)
		push := resend(r.beginCommand(t, pusher, false, takeLock))
		applyOriginal := func(moment string) {
			if moment == original {
				r.commitChanges(pusher, takeLock)
				r.commitChanges(other, releaseLock)
			}
		}
		var readCount uint64
		getState := func() *State {
			state := r.getState(pusher)
			state.ReadSurplusEvents = func(afterSeq, untilSeq uint64) ([]model.RefEvent, uint64, error) {
				readCount += untilSeq - afterSeq
				return r.events[afterSeq:untilSeq], untilSeq, nil
			}
			return state
		}
		applyOriginal("before the search")
		r.addEffects(3 * maxHistoryEffects)
		for _, expected := range []bool{true, false} {
			isLong, err := getState().NeedsLongSearch(&push)
			require.NoError(t, err)
			require.Equal(t, expected, isLong)
			require.NoError(t, getState().PrepareSearch(&push))
		}
		applyOriginal("after the search")
		readCount = 0
		verdict, err := getState().CheckPush(&push)
		require.NoError(t, err)
		require.Equal(t, original != "none", verdict == MayBeDuplicate, original)
		require.LessOrEqual(t, readCount, uint64(2), original)
	}
}
