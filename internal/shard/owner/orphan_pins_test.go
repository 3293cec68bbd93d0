package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
)

// A review of a fork's lineage can compute its claims before the fork is deleted, and send them after its finalization.
func TestPinLayers_leavesNoPinOfAReleasedFork(t *testing.T) {
	t.Parallel()
	ancestors, forks := startTwoRefusingShards(t, "none")
	root := addEmptyEffect(t, ancestors, addRecord(t, ancestors, model.Repository{}), 1)
	for state, expectedSeqs := range map[string][]uint64{"live": {root.Seq}, "deleted with a fork": {root.Seq}, "finalized": nil} {
		fork := addRecord(t, forks, model.Repository{})
		if state == "deleted with a fork" {
			addPins(t, forks, fork, addRecord(t, forks, newForkRecord(fork)))
		}
		if state != "live" {
			requireCommand(t, forks, catalog.Command{Delete: &fork})
		}
		if state == "finalized" {
			_, err := forks.Propose(&catalog.Command{Purge: &fork})
			require.Nil(t, getRecord(t, forks, fork), "the purge returned %v", err) // Maintenance may have preceded it.
		}
		isPinned, err := forks.asFork().PinLayers([]catalog.PinClaim{{Key: catalog.PinKey{Parent: root.Repo, Fork: fork}, Seq: root.Seq, IsDirect: true}})
		require.NoError(t, err, state)
		require.Equal(t, expectedSeqs, listSeqsOfPin(t, ancestors, root.Repo, fork), state)
		require.Equal(t, expectedSeqs != nil, isPinned, state)
	}
}
