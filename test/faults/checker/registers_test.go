package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/test/faults/history"
)

func TestCheckHistory_registers(t *testing.T) {
	newSwap := func(outcome history.Outcome, old, next string) operation {
		return operation{Kind: history.SwapRegister, Outcome: outcome, Name: "base", Repo: "base", Register: history.RegisterAccess{Name: "r", Old: old, New: next}}
	}
	newRead := func(value string) operation {
		read := newSwap(history.OK, value, value)
		read.Kind = history.ReadRegister
		return read
	}
	lostCreation, deletion := newSwap(history.Unknown, "", "a"), newSwap(history.OK, "a", "")
	require.Empty(t, CheckHistory(assignTimes([]operation{lostCreation, newRead(""), newRead("a"), newSwap(history.Stale, "", "b"), deletion, newRead("")})))
	for name, operations := range map[string][]operation{
		"applied twice":        {lostCreation, newRead("a"), deletion, newRead("a")},
		"applied and rejected": {newSwap(history.Stale, "", "a"), newRead("a")},
		"applied and refused":  {newSwap(history.Failed, "", "a"), newRead("a")},
	} {
		violations := CheckHistory(assignTimes(operations))
		require.Len(t, violations, 1, name)
		require.Equal(t, AtMostOnce, violations[0].Check, name)
	}
}
