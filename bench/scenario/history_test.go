package scenario

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/bench/gitclient"
	"gitfleet/bench/verify"
	"gitfleet/internal/git/object"
)

func TestRefHistory(t *testing.T) {
	initial, first, competitor := object.ID{1}, object.ID{2}, object.ID{3}
	type event func(*refHistory) error
	end := func(tip object.ID, result error) event {
		return func(h *refHistory) error { return h.endPush(tip, result) }
	}
	read := func(value object.ID, maxHeight int) event {
		return func(h *refHistory) error { return h.checkRead(value, h.getHeight(), maxHeight) }
	}
	rejected, unknown := &gitclient.RejectedError{}, gitclient.ErrOutcomeUnknown
	// In each sequence only the last event is wrong.
	for name, events := range map[string][]event{
		"two winners":                 {end(first, nil), end(competitor, nil)},
		"stale after acknowledgment":  {read(initial, 1), end(first, nil), end(competitor, rejected), read(first, 1), read(initial, 1)},
		"stale after read":            {end(first, unknown), read(initial, 1), read(first, 1), read(initial, 1)},
		"rejected push is read":       {end(first, rejected), read(first, 1)},
		"read push is rejected":       {read(first, 1), end(first, rejected)},
		"unknown outcome also won":    {end(first, unknown), end(competitor, nil), read(first, 1)},
		"value that was never pushed": {read(object.ID{9}, 1)},
		"snapshot has a later push":   {read(first, 0)},
	} {
		t.Run(name, func(t *testing.T) {
			history := newRefHistory(initial)
			history.beginPush(initial, first)
			history.beginPush(initial, competitor)
			for _, apply := range events[:len(events)-1] {
				require.NoError(t, apply(history))
			}
			require.ErrorIs(t, events[len(events)-1](history), verify.ErrWrongAnswer)
		})
	}
}
