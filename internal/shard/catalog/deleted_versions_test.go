package catalog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func TestUnpinVersions_andFinalCommitsKeepEveryOtherReference(t *testing.T) {
	unpinCount, finalCommitCount := 0, 0
	for seed := range uint64(40) {
		random, c := rand.New(rand.NewPCG(seed, 1)), New(MemoryStore{}, 0, nullObserver{})
		applyCommand := func(command Command) Outcome {
			command.Version = model.ClusterVersion6
			return applyNext(t, c, command)
		}
		for range 300 {
			applyCommand(generateReferenceCommand(random, c))
			key := PinKey{Parent: model.RepoID{byte(1 + random.IntN(3))}, Fork: model.RepoID{byte(1 + random.IntN(5))}}
			parent := c.GetRepository(key.Parent)
			if parent == nil || random.IntN(4) > 0 {
				continue
			}
			released, expected := []uint64{random.Uint64N(parent.State.Seq + 1), parent.State.Seq}, map[uint64]model.Lineage{}
			for _, seq := range c.ListSeqsOfPin(key) {
				if _, pin := c.findPinRow(key, seq); seq == 0 || !slices.Contains(released, seq) {
					expected[seq] = pin.Lineage
				} else {
					unpinCount++
				}
			}
			if len(expected) == 0 && c.getFirstPin(key) != nil {
				expected[0] = model.Lineage{}
			}
			applyCommand(Command{UnpinVersions: &UnpinVersions{Key: key, Seqs: released}})
			isAllowed := c.NeedsFinalCommit(c.GetRepository(key.Parent)) && !c.GetPinRebuild().MayLackPins()
			outcome := applyCommand(Command{Commit: &Commit{Repo: key.Parent, ExpectedSeq: parent.State.Seq, IsFinal: true}})
			require.Equal(t, isAllowed, outcome.Err == nil)
			if isAllowed {
				finalCommitCount++
				require.False(t, c.NeedsFinalCommit(c.GetRepository(key.Parent)))
			} else if parent.Phase == model.Live { // generateReferenceCommand leaves SizeBytes at 0.
				applyCommand(Command{Commit: &Commit{Repo: key.Parent, ExpectedSeq: parent.State.Seq, Effect: Effect{Change: model.Change{SizeBytes: 1}}}})
			}

			actual, rowSeqs := map[uint64]model.Lineage{}, []uint64{}
			for suffix, pin := range scanRows[Pin](&c.overlay, makeRepoKey(pinTable, key.Parent), "") {
				if rowSeqs = append(rowSeqs, pin.Seq); parseRepoID(suffix) == key.Fork {
					actual[pin.Seq] = pin.Lineage
					require.Contains(t, c.ListSeqsOfPin(key), pin.Seq)
				}
			}
			require.Equal(t, expected, actual)
			require.Len(t, c.ListSeqsOfPin(key), len(actual))
			if parent = c.GetRepository(key.Parent); parent != nil {
				require.Len(t, rowSeqs, parent.PinCount)
				slices.Sort(rowSeqs)
				require.ElementsMatch(t, slices.Compact(rowSeqs), c.ListPinnedSeqs(key.Parent, 0, math.MaxInt))
			}
		}
	}
	require.Positive(t, unpinCount)
	require.Positive(t, finalCommitCount)
}
