package pushdedup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestState_CheckPush_searchesTheSurplusEventsAfterAStamp(t *testing.T) {
	t.Parallel()
	r := newModelRepository()
	r.commitChanges(pusher, takeLock)
	r.commitChanges(other, releaseLock)
	applied := r.beginCommand(t, pusher, false, takeLock)
	r.requireOutcome(t, accepted, applied)
	r.commitChanges(other, releaseLock)
	delayed := r.beginCommand(t, pusher, false, takeLock)
	r.addEffects(3 * maxHistoryEffects)
	state := r.getState(pusher)
	state.ReadSurplusEvents = func(afterSeq, untilSeq uint64) ([]model.RefEvent, uint64, error) {
		return r.events[afterSeq:untilSeq], untilSeq, nil
	}
	for push, expected := range map[*Push]Verdict{new(resend(applied)): MayBeDuplicate, &delayed: MayApply} {
		verdict, err := state.CheckPush(push)
		require.NoError(t, err)
		require.Equal(t, expected, verdict)
	}
}
