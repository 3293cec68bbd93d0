package catalog

import (
	"encoding/json"
	"flag"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// A running cluster stores unfinished collection and recovery for milliseconds, so test/upgrade
// cannot stop a release in that state. This file was therefore run once in a checkout of 679e562.
const releasedStatePath = "testdata/unfinished-679e562.json"

var writesReleasedState = flag.Bool("write-released-state", false, "replace "+releasedStatePath)

// releasedState is a checkpoint and the log entries that continue it.
type releasedState struct {
	Index   uint64
	Rows    [][2][]byte
	Entries [][]byte
}

var (
	deletedID, compactedID = model.RepoID{1}, model.RepoID{2}
	keptExtent             = model.Extent{ID: model.ExtentID{9}}
)

func buildUnfinishedState(t *testing.T) (state releasedState) {
	var added, retired model.Change
	for ordinal := range uint64(maxCollectionSteps + 3) {
		id := model.UploadID{Shard: 1, Index: 1}.NewExtentID(ordinal)
		added.AddedExtents, retired.RetiredExtents = append(added.AddedExtents, model.Extent{ID: id}), append(retired.RetiredExtents, id)
	}
	retired.AddedExtents = []model.Extent{keptExtent}
	c, fork := New(MemoryStore{}, 0, nullObserver{}), model.RepoID{3}
	for _, command := range []Command{
		newCreateCommand(deletedID[0], "a/deleted", model.Live),
		{Commit: &Commit{Repo: deletedID, Effect: Effect{Change: added}}},
		{Delete: &deletedID},
		newCreateCommand(compactedID[0], "a/compacted", model.Live),
		{Commit: &Commit{Repo: compactedID, Effect: Effect{Change: added}}},
		{Pin: &AddPins{Parent: compactedID, Forks: []model.RepoID{fork}}},
		{Commit: &Commit{Repo: compactedID, ExpectedSeq: 1, Effect: Effect{Change: retired}}},
		{Unpin: &PinKey{Parent: compactedID, Fork: fork}},
		{PinRebuild: &PinRebuild{Epoch: 7, Phase: RebuildingPins}},
		{Delete: &compactedID},
	} {
		command.Version = model.ClusterVersion2
		require.NoError(t, applyNext(t, c, command).Err)
	}
	state.Index = c.GetAppliedIndex()
	for key, value := range c.BeginCheckpoint().ListRows() {
		if value != nil {
			state.Rows = append(state.Rows, [2][]byte{[]byte(key), value})
		}
	}
	for _, command := range []Command{{Collect: true}, {RebuildPins: []PinClaim{{Key: PinKey{Parent: compactedID, Fork: fork}, Seq: 2}}}} {
		command.Version = model.ClusterVersion2
		state.Entries = append(state.Entries, command.Encode())
	}
	return state
}

func TestCatalog_finishesTheCollectionAndRecoveryOfRelease679e562(t *testing.T) {
	if *writesReleasedState {
		content, err := json.MarshalIndent(buildUnfinishedState(t), "", " ")
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(releasedStatePath, content, 0o644))
	}
	content, err := os.ReadFile(releasedStatePath)
	require.NoError(t, err)
	var state releasedState
	require.NoError(t, json.Unmarshal(content, &state))
	store := MemoryStore{}
	var prefixes []string
	for _, row := range state.Rows {
		key := string(row[0])
		store[key], prefixes = row[1], append(prefixes, key[:1], key[:min(2, len(key))])
	}
	require.Subset(t, prefixes, []string{"V", "E", "d", "cs", "cu"})

	c := New(store, state.Index, nullObserver{})
	require.True(t, c.NeedsCollection())
	require.Equal(t, PinRebuild{Epoch: 7, Phase: RebuildingPins}, c.GetPinRebuild())
	for _, entry := range state.Entries {
		command, err := DecodeCommand(entry)
		require.NoError(t, err)
		require.NoError(t, c.Apply(c.GetAppliedIndex()+1, command).Err)
	}
	require.False(t, c.NeedsCollection())
	require.Equal(t, []model.Extent{keptExtent}, listExtents(c))
	require.Equal(t, 2, c.GetRepository(compactedID).PinCount, "the recovery's pin and the restored one")
}
