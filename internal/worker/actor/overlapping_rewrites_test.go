package actor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/git/gittest"
	"gitfleet/internal/git/object"
	"gitfleet/internal/housekeeping"
	"gitfleet/internal/model"
)

func TestHost_Prepare_discardsACompactionThatWasPlannedBeforeACollection(t *testing.T) {
	r := newTestNode(t).createRepository()
	base := r.pushCommit(mainBranch)
	garbage, data := newCommitOfFiles(object.ID{}, "shared")
	r.pushAccepted(newMutation(data, model.RefUpdate{Name: "refs/heads/topic", New: garbage}))
	r.deleteRef("refs/heads/topic", garbage)
	minOrdinal := callHost(r.node, (*Host).GetNextOrdinal, r.newStageRequest()).Ordinal
	collection := r.stageImmediateCollection()

	picked, data := newCommitOfFiles(base, "other", "shared")
	r.pushAccepted(newMutation(data, model.RefUpdate{Name: mainBranch, Old: base, New: picked}))
	for range housekeeping.CompactionPackCount {
		r.pushCommit(mainBranch)
	}
	request := r.newStageRequest()
	request.MinOrdinal = &minOrdinal
	compaction := r.stageRequest(request)
	require.NotEmpty(t, compaction.PendingPack)
	require.NotNil(t, r.push(collection).Effect)
	r.push(compaction)
	require.True(t, hasObject(r.openView(), gittest.ComputeID(object.TypeBlob, []byte("shared"))))
	require.NotNil(t, r.compact().Effect)
}

func TestHost_Prepare_dropsTheReducedPackOfARebaseThatBecomesAFastForward(t *testing.T) {
	r := newTestNode(t).createRepository()
	base, data := newCommitOfFiles(object.ID{}, "a")
	r.pushAccepted(newMutation(data, model.RefUpdate{Name: mainBranch, New: base}))
	tip, data := newCommitOfFiles(base, "a", "b")
	r.pushAccepted(newMutation(data, model.RefUpdate{Name: mainBranch, Old: base, New: tip}))
	source, data := newCommitOfFiles(base, "a", "c")
	landing := newLanding(model.StrategyRebase, source, nil)
	landing.Landing.HidesReplacedCommits = true
	landing.PendingPack = r.ingestForMerge(data, &landing).PendingPack
	r.pushAccepted(newMutation(nil, model.RefUpdate{Name: mainBranch, Old: tip, New: base}))
	require.Equal(t, source, r.push(landing).Results[0].Landings[0].New)

	commits := []object.ID{source}
	for range housekeeping.CompactionPackCount {
		commits = append(commits, r.pushCommit(mainBranch))
	}
	compaction := r.stageCompaction()
	commits = append(commits, r.pushCommit(mainBranch))
	require.NotNil(t, r.push(compaction).Effect)
	r.node.restartHosts()
	for _, id := range commits {
		require.True(t, hasObject(r.openView(), id))
	}
}
