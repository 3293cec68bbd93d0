package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

func newPushCommand(id model.RepoID, expectedSeq uint64, attempts ...model.Attempt) Command {
	return Command{Attempts: attempts, Commit: &Commit{Repo: id, ExpectedSeq: expectedSeq, Pushes: make([]Push, len(attempts))}}
}

func TestCommit_failsAfterAnyChangeThatItsDecisionReliedOn(t *testing.T) {
	id := model.RepoID{1}
	for name, change := range map[string]Command{
		"push":            newPushCommand(id, 0),
		"deletion":        {Delete: &id},
		"default branch":  {Update: &Update{Repo: id, Settings: model.RepoSettings{DefaultBranch: new("other")}}},
		"deny force push": {Update: &Update{Repo: id, Settings: model.RepoSettings{DenyForcePush: new(true)}}},
		"read only":       {Update: &Update{Repo: id, Settings: model.RepoSettings{ReadOnly: new(true)}}},
	} {
		c, _ := newCatalogWithRepository(t)
		require.NoError(t, applyNext(t, c, change).Err)
		expected, push := c.GetRepository(id), newPushCommand(id, 0, model.Attempt{Nonce: 1})
		require.Error(t, c.CheckCommit(push.Commit), name)
		require.Error(t, applyNext(t, c, push).Err, name)
		require.Equal(t, expected, c.GetRepository(id), name)
		require.False(t, applyNext(t, c, Command{Resolve: &push.Attempts[0]}).Repeated, name)
	}
	c, _ := newCatalogWithRepository(t)
	require.ErrorIs(t, applyNext(t, c, newPushCommand(id, 1)).Err, ErrStale, "the commit was prepared on a later state")
}

func TestCommit_checksAndRecordsEveryAttemptOfItsBatch(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	aborted := model.Attempt{Nonce: 3}
	applyNext(t, c, Command{Resolve: &aborted})
	require.Error(t, applyNext(t, c, newPushCommand(id, 0, model.Attempt{Nonce: 4}, aborted)).Err)
	require.False(t, applyNext(t, c, Command{Resolve: &aborted}).Repeated)

	attempts := []model.Attempt{{Nonce: 1, BaseIndex: c.GetAppliedIndex()}, {Nonce: 2, BaseIndex: c.GetAppliedIndex()}}
	batch := newPushCommand(id, 0, attempts...)
	batch.Commit.Pushes = []Push{{Result: []byte("first")}, {Result: []byte("second")}}
	require.NoError(t, applyNext(t, c, batch).Err)
	store := MemoryStore{}
	store.Write(c.BeginCheckpoint().ListRows())
	c = New(store, c.GetAppliedIndex(), nullObserver{})
	for index, attempt := range attempts {
		require.Error(t, applyNext(t, c, newPushCommand(id, 1, attempt)).Err, "the attempt was applied before")
		require.Equal(t, batch.Commit.Pushes[index].Result, applyNext(t, c, Command{Resolve: &attempt}).Result)
	}
}

func TestFork_isEitherFinishedOrAborted(t *testing.T) {
	id := model.RepoID{1}
	finish, abort := Command{FinishFork: &FinishFork{Repo: id}}, Command{AbortFork: &id}
	for isLive, commands := range map[bool][]Command{true: {finish, abort, {Purge: &id}}, false: {abort, finish}} {
		c := New(MemoryStore{}, 0, nullObserver{})
		create := newCreateCommand(1, "a/fork", model.PendingFork)
		create.Attempts = []model.Attempt{{Nonce: 1}}
		applyNext(t, c, create)
		require.False(t, applyNext(t, c, Command{Resolve: &create.Attempts[0]}).Repeated, "a pending fork is not a result")
		require.Equal(t, status.Unavailable, status.GetCode(applyNext(t, c, newCreateCommand(2, "a/fork", model.Live)).Err))
		require.Error(t, applyNext(t, c, Command{Pin: &AddPins{Parent: id, Forks: []model.RepoID{{3}}}}).Err)
		for _, command := range commands {
			applyNext(t, c, command)
		}
		_, err := c.GetLiveRepository(id)
		require.Equal(t, isLive, err == nil)
	}
}

func TestPin_keepsADeletedParentUntilItsLastForkIsGone(t *testing.T) {
	c, parent := newCatalogWithRepository(t)
	applyNext(t, c, newPushCommand(parent, 0))
	first, second := PinKey{Parent: parent, Fork: model.RepoID{2}}, PinKey{Parent: parent, Fork: model.RepoID{3}}
	pin := Command{Pin: &AddPins{Parent: parent, Forks: []model.RepoID{first.Fork, second.Fork}}}
	for _, command := range []Command{pin, pin, {Delete: &parent}, {Unpin: &first}, {Unpin: &first}, {Purge: &parent}} {
		require.NoError(t, applyNext(t, c, command).Err)
	}
	require.Error(t, applyNext(t, c, Command{Pin: &AddPins{Parent: parent, Forks: []model.RepoID{{4}}}}).Err, "the parent is deleted")
	require.Equal(t, []uint64{1}, c.ListPinnedSeqs(parent, 0, 9))
	require.Empty(t, c.ListUnfinalized(model.RepoID{}, 9), "the parent has to keep its own pin")
	checkpoint := c.BeginCheckpoint()
	require.Empty(t, checkpoint.Released)
	require.Len(t, checkpoint.Databases, 1)

	applyNext(t, c, Command{Unpin: &second})
	require.True(t, IsReleased(c.GetRepository(parent)))
}

func TestPin_isNotChangedByLaterPins(t *testing.T) {
	c, parent := newCatalogWithRepository(t)
	lineage := &model.Lineage{Ancestors: make([]model.LayerID, 1, 8)}
	var pins []*Pin
	for seq := range uint64(2) {
		c.Apply(c.GetAppliedIndex()+1, &Command{Commit: &Commit{Repo: parent, ExpectedSeq: seq, Effect: Effect{Change: model.Change{Lineage: lineage}}}})
		pins = append(pins, applyNext(t, c, Command{Pin: &AddPins{Parent: parent, Forks: []model.RepoID{{2, byte(seq)}}}}).Pins...)
	}
	require.Equal(t, []model.LayerID{{}, {Repo: parent, Seq: 1}}, pins[0].Lineage.Ancestors)
}

func TestCheckpoint_keepsWhatIsAppliedWhileItRuns(t *testing.T) {
	store, token := MemoryStore{}, model.NewTokenID(1)
	c, id := New(store, 0, nullObserver{}), model.RepoID{1}
	for _, command := range []Command{newCreateCommand(1, "a/kept", model.Live), newCreateCommand(2, "a/deleted", model.Live), newPushCommand(id, 0), {Revoke: &Revocation{Token: token}}} {
		require.NoError(t, applyNext(t, c, command).Err)
	}
	checkpoint := c.BeginCheckpoint()
	index := applyNext(t, c, newPushCommand(id, 1)).Index
	applyNext(t, c, Command{Delete: &model.RepoID{2}})
	store.Write(checkpoint.ListRows())
	c.FinishCheckpoint(checkpoint)

	checkpoint = c.BeginCheckpoint()
	require.Len(t, checkpoint.Databases, 1)
	require.Equal(t, LoggedEffects{FirstSeq: 2, Indexes: []uint64{index}}, checkpoint.Databases[0].Effects)
	store.Write(checkpoint.ListRows())
	c = New(store, c.GetAppliedIndex(), nullObserver{})
	require.EqualValues(t, 2, c.GetRepository(id).State.Seq)
	require.Nil(t, c.FindRepository("a/deleted"))
	require.True(t, c.IsRevoked(token))
}

func TestIsGarbage_isFalseUntilTheStageIsClosedWithoutTheExtent(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	stage := model.UploadID{Shard: 1, Index: c.GetAppliedIndex() + 1, Nonce: 7}
	published, unpublished := ExtentKey{Repo: id, Extent: stage.NewExtentID(0)}, ExtentKey{Repo: id, Extent: stage.NewExtentID(1)}
	require.False(t, c.IsGarbage(unpublished), "a follower receives an extent before it applies the stage")
	applyNext(t, c, Command{OpenStage: stage.Nonce})
	require.False(t, c.IsGarbage(unpublished))
	effect := Effect{Change: model.Change{AddedExtents: []model.Extent{{ID: published.Extent}}}}
	applyNext(t, c, Command{Commit: &Commit{Repo: id, Stages: []uint64{stage.Index}, Effect: effect}})
	require.False(t, c.IsGarbage(published))
	require.True(t, c.IsGarbage(unpublished))
}
