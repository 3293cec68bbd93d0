package catalog

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/support/status"
)

type nullObserver struct{}

func (nullObserver) OnRepositoryChange(*model.Repository)        {}
func (nullObserver) OnExtentChange(PublishedExtent)              {}
func (nullObserver) OnExtentDrop(ExtentKey)                      {}
func (nullObserver) OnStageClose(uint64, uint64, []model.Extent) {}
func (nullObserver) OnCollectionDue()                            {}
func (nullObserver) OnExpiryChange(int64)                        {}

// applyNext applies command through its encoding, as a replica does.
func applyNext(t require.TestingT, c *Catalog, command Command) Outcome {
	decoded, err := DecodeCommand(command.Encode())
	require.NoError(t, err)
	return c.Apply(c.GetAppliedIndex()+1, decoded)
}

func listExtents(c *Catalog) (extents []model.Extent) {
	for _, published := range c.ListExtents(ExtentKey{}, math.MaxInt) {
		extents = append(extents, published.Extent)
	}
	return extents
}

func newCreateCommand(id byte, name string, phase model.Phase) Command {
	return Command{Create: &model.Repository{State: model.RepoState{ID: model.RepoID{id}}, Name: name, Phase: phase}}
}

func newCatalogWithRepository(t *testing.T) (*Catalog, model.RepoID) {
	c := New(MemoryStore{}, 0, nullObserver{})
	require.NoError(t, applyNext(t, c, newCreateCommand(1, "a/parent", model.Live)).Err)
	return c, model.RepoID{1}
}

func TestCommit_requiresExpectedSeq(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	require.NoError(t, applyNext(t, c, Command{Commit: &Commit{Repo: id}}).Err)
	require.ErrorIs(t, applyNext(t, c, Command{Commit: &Commit{Repo: id}}).Err, ErrStale)
	require.Equal(t, LoggedEffects{FirstSeq: 1, Indexes: []uint64{2}, uncapturedCost: effectReadCost}, c.GetLoggedEffects(c.GetRepository(id)))
}

func TestNeedsCheckpoint_countsEffectsOfOneRepositorySinceLastCheckpointBegan(t *testing.T) {
	c, busy := newCatalogWithRepository(t)
	require.NoError(t, applyNext(t, c, newCreateCommand(2, "a/other", model.Live)).Err)
	effect := Effect{Data: make([]byte, maxReplayCost/2)}
	commitEffect := func(id model.RepoID) (needsCheckpoint bool) {
		commit := &Commit{Repo: id, ExpectedSeq: c.GetRepository(id).State.Seq, Effect: effect}
		require.NoError(t, c.Apply(c.GetAppliedIndex()+1, &Command{Commit: commit}).Err)
		return c.NeedsCheckpoint()
	}
	require.False(t, commitEffect(busy))
	require.False(t, commitEffect(model.RepoID{2}))
	require.True(t, commitEffect(busy))
	checkpoint := c.BeginCheckpoint()
	require.False(t, commitEffect(busy))
	c.FinishCheckpoint(checkpoint)
	require.True(t, commitEffect(busy))
}

func TestCommit_requiresOpenStage(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	stage := applyNext(t, c, Command{OpenStage: 7}).Index
	require.Equal(t, map[uint64]uint64{stage: 7}, c.ListStages())
	applyNext(t, c, Command{DiscardStage: stage})
	require.ErrorIs(t, applyNext(t, c, Command{Commit: &Commit{Repo: id, Stages: []uint64{stage}}}).Err, ErrStale)
}

func TestPin_retainsExtentsOfItsSnapshotOnly(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	first, second := model.Extent{ID: model.ExtentID{1}}, model.Extent{ID: model.ExtentID{2}}
	key := PinKey{Parent: id, Fork: model.RepoID{2}}
	applyNext(t, c, Command{Commit: &Commit{Repo: id, Effect: Effect{Change: model.Change{AddedExtents: []model.Extent{first}}}}})
	addPins := &AddPins{Parent: key.Parent, Forks: []model.RepoID{key.Fork}}
	pin := applyNext(t, c, Command{Pin: addPins}).Pins[0]
	require.Equal(t, []model.LayerID{{Repo: id, Seq: 1}}, pin.Lineage.Ancestors)

	compaction := model.Change{AddedExtents: []model.Extent{second}, RetiredExtents: []model.ExtentID{first.ID}}
	applyNext(t, c, Command{Commit: &Commit{Repo: id, ExpectedSeq: 1, Effect: Effect{Change: compaction}}})
	require.Equal(t, []model.Extent{first, second}, listExtents(c))

	applyNext(t, c, Command{Delete: &id})
	require.Nil(t, c.FindRepository("a/parent"))
	require.Equal(t, pin, applyNext(t, c, Command{Pin: addPins}).Pins[0])
	require.Equal(t, []model.Extent{first}, listExtents(c))
	applyNext(t, c, Command{Purge: &id})
	require.False(t, IsReleased(c.GetRepository(id)))

	applyNext(t, c, Command{Unpin: &key})
	require.Empty(t, listExtents(c))
	require.Equal(t, []model.RepoID{id}, c.BeginCheckpoint().Released)
}

func TestResolve_findsResultOrAbortsAttempt(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	applied, delayed := model.Attempt{Nonce: 1}, model.Attempt{Nonce: 2}
	newPush := func(attempt model.Attempt) Command {
		commit := &Commit{Repo: id, ExpectedSeq: c.GetRepository(id).State.Seq, Pushes: []Push{{Result: []byte("report")}}}
		return Command{Attempts: []model.Attempt{attempt}, Commit: commit}
	}
	require.NoError(t, applyNext(t, c, newPush(applied)).Err)
	resolved := applyNext(t, c, Command{Resolve: &applied})
	require.True(t, resolved.Repeated)
	require.Equal(t, "report", string(resolved.Result))
	require.False(t, applyNext(t, c, Command{Resolve: &delayed}).Repeated)
	require.Equal(t, status.AttemptExpired, status.GetCode(applyNext(t, c, newPush(delayed)).Err))

	for nonce := range uint64(maxAttemptRecords) {
		require.NoError(t, applyNext(t, c, newPush(model.Attempt{Nonce: 10 + nonce, BaseIndex: c.GetAppliedIndex()})).Err)
	}
	require.Equal(t, status.AttemptExpired, status.GetCode(applyNext(t, c, newPush(delayed)).Err), "a dropped abort still holds")
	require.Error(t, applyNext(t, c, Command{Resolve: &applied}).Err, "a dropped result is not reported as aborted")
}

func TestAttempts_areDroppedByAge(t *testing.T) {
	checkAttemptAging(t, model.ClusterVersion4, minVersion4AttemptRecords)
	checkAttemptAging(t, model.ClusterVersion5, minAttemptRecords)
}

func checkAttemptAging(t *testing.T, version model.ClusterVersion, minCount int) {
	c := New(MemoryStore{}, 0, nullObserver{})
	recordAttempts := func(count int, now int64) (last model.Attempt) {
		for range count {
			last = model.Attempt{Nonce: c.GetAppliedIndex(), BaseIndex: c.GetAppliedIndex()}
			require.NoError(t, applyNext(t, c, Command{Version: version, Time: now, Attempts: []model.Attempt{last}, PutIdempotencyRecord: []byte("result")}).Err)
		}
		return last
	}
	retention := attemptRetention.Milliseconds()
	old := recordAttempts(2*minCount, 0)
	recent := recordAttempts(minCount, retention)
	require.Len(t, c.attempts.Records, 3*minCount)

	recordAttempts(1, 2*retention)
	require.Len(t, c.attempts.Records, minCount+1)
	require.Error(t, c.CheckAttemptStart(old), "an attempt that cannot be applied would consume its upload")
	require.NoError(t, c.CheckAttemptStart(newAttempt(c)))
	for _, wrongTime := range []int64{100 * retention, 0, 100 * retention} {
		recordAttempts(1, wrongTime)
	}
	require.Len(t, c.attempts.Records, minCount)
	require.True(t, applyNext(t, c, Command{Resolve: &recent}).Repeated)
	require.Equal(t, status.AttemptExpired, status.GetCode(applyNext(t, c, Command{Resolve: &old}).Err))
}

func TestIdempotency_repeatsFirstResultUntilExpiry(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	create := func(id, fingerprint byte) Outcome {
		command := newCreateCommand(id, "a/b", model.Live)
		command.Idempotency = &model.Idempotency{Key: [16]byte{9}, Fingerprint: [16]byte{fingerprint}}
		return applyNext(t, c, command)
	}
	first := create(1, 0)
	require.NotEmpty(t, first.Result)
	require.Equal(t, first.Result, create(2, 0).Result)
	require.Equal(t, status.Conflict, status.GetCode(create(3, 1).Err))
	applyNext(t, c, Command{Time: idempotencyRecordRetention.Milliseconds(), Expire: true})
	require.Equal(t, status.NameExists, status.GetCode(create(4, 0).Err))
}

func TestExpire_honorsChangedTTL(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	for _, seconds := range []int64{1, 5} {
		applyNext(t, c, Command{Time: 1000, Update: &Update{Repo: id, Settings: model.RepoSettings{TTLSeconds: &seconds}}})
	}
	applyNext(t, c, Command{Time: 5999, Expire: true})
	require.NotNil(t, c.FindRepository("a/parent"))
	applyNext(t, c, Command{Time: 6000, Expire: true})
	require.Nil(t, c.FindRepository("a/parent"))
	require.Zero(t, c.GetNextExpiry())
}

func TestListByName_staysWithinPrefix(t *testing.T) {
	c := New(MemoryStore{}, 0, nullObserver{})
	for index, name := range []string{"a/1", "b/1", "b/2", "b/3", "b2/1"} {
		applyNext(t, c, newCreateCommand(byte(index+1), name, model.Live))
	}
	applyNext(t, c, newCreateCommand(9, "b/pending", model.PendingFork))
	var names []string
	for repository := range c.ListByName("b/", "b/1") {
		names = append(names, repository.Name)
	}
	require.Equal(t, []string{"b/2", "b/3"}, names)
}

func TestDecodeCommand_rejectsUnknownVersion(t *testing.T) {
	_, err := DecodeCommand([]byte{byte(model.SupportedClusterVersion) + 1, 0x80})
	require.ErrorContains(t, err, "format version")
}

func TestCheckCommit_requiresUnchangedSettings(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	require.NoError(t, c.CheckCommit(&Commit{Repo: id}))
	applyNext(t, c, Command{Update: &Update{Repo: id, Settings: model.RepoSettings{DenyForcePush: new(true)}}})
	require.ErrorIs(t, c.CheckCommit(&Commit{Repo: id}), ErrStale)
}

// A forced recovery can lose an effect and give its sequence number to another one.
func TestPin_distinguishesEffectsWithOneSeq(t *testing.T) {
	pinAfterEffect := func(effectID uint64) model.LayerID {
		c, id := newCatalogWithRepository(t)
		applyNext(t, c, Command{Commit: &Commit{Repo: id, Effect: Effect{Change: model.Change{EffectID: effectID}}}})
		return applyNext(t, c, Command{Pin: &AddPins{Parent: id, Forks: []model.RepoID{{2}}}}).Pins[0].Lineage.Ancestors[0]
	}
	require.NotEqual(t, pinAfterEffect(1), pinAfterEffect(2))
}

func TestDelete_refusesRepositoryTokenOnceProtected(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	applyNext(t, c, Command{Update: &Update{Repo: id, Settings: model.RepoSettings{ReadOnly: new(true)}}})
	require.Equal(t, status.Forbidden, status.GetCode(applyNext(t, c, Command{Delete: &id, ByRepositoryToken: true}).Err))
	require.NoError(t, applyNext(t, c, Command{Delete: &id}).Err)
}

func TestResolve_neverReportsAbortedDirectlyAfterTheRecordIsDropped(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	var attempts []model.Attempt
	for seq := range uint64(5) {
		attempt := model.Attempt{Nonce: seq + 1, BaseIndex: c.GetAppliedIndex()}
		commit := &Commit{Repo: id, ExpectedSeq: seq, Pushes: []Push{{Result: make([]byte, maxAttemptResultBytes/2)}}}
		require.NoError(t, applyNext(t, c, Command{Attempts: []model.Attempt{attempt}, Commit: commit}).Err)
		attempts = append(attempts, attempt)
		for _, applied := range attempts {
			require.Error(t, c.CheckAttempt(applied))
			resolved := applyNext(t, c, Command{Resolve: &applied})
			require.True(t, resolved.Repeated || resolved.Err != nil, "attempt %d at seq %d", applied.Nonce, seq)
		}
	}
}
