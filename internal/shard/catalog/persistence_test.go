package catalog

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

func requireApplied(t *testing.T, c *Catalog, command Command) {
	t.Helper()
	command.Version = model.ClusterVersion3
	require.NoError(t, applyNext(t, c, command).Err)
}

// reloadCatalog returns the catalog that a restart directly after a checkpoint of c has.
func reloadCatalog(c *Catalog) *Catalog {
	return New(writeCheckpoint(c, c.BeginCheckpoint()), c.GetAppliedIndex(), nullObserver{})
}

func TestRevocationsAndDerivations_surviveARestartUntilTheirExpiry(t *testing.T) {
	c, _ := newCatalogWithRepository(t)
	issuer, derived, namespaceToken := model.NewTokenID(1), model.NewTokenID(1), model.NewTokenID(model.SystemShard)
	requireApplied(t, c, Command{Derive: &TokenIssuance{Issuer: issuer, Derived: derived, ExpiresAt: 100}})
	requireApplied(t, c, Command{Revoke: &Revocation{Token: issuer, ExpiresAt: 100}})
	requireApplied(t, c, Command{Revoke: &Revocation{Token: namespaceToken, ExpiresAt: 200}})
	require.Equal(t, []model.TokenID{namespaceToken}, c.ListNamespaceRevocations(model.TokenID{}, 10))
	for _, now := range []int64{99, 100} {
		requireApplied(t, c, Command{Expire: true, Time: now})
		c = reloadCatalog(c)
		require.Equal(t, now < 100, c.IsRevoked(issuer))
		require.Equal(t, now < 100, slices.Contains(c.ListDerivedTokens(issuer, model.TokenID{}, 10), derived))
		require.True(t, c.IsRevoked(namespaceToken))
	}
}

func TestLostExtent_isRequiredAgainOnceItsMarkIsCleared(t *testing.T) {
	c, _ := newCatalogWithRepository(t)
	replaceExtent(t, c, model.RepoID{1})
	keys := []ExtentKey{c.ListExtents(ExtentKey{}, 1)[0].Key}
	for _, command := range []Command{{MarkLost: keys}, {ClearLost: keys}} {
		requireApplied(t, c, command)
		c = reloadCatalog(c)
		require.Equal(t, command.MarkLost != nil, c.ListExtents(ExtentKey{}, 1)[0].IsLost)
		require.Equal(t, command.ClearLost != nil, command.RequiresExtents())
	}
	effect := Effect{Change: model.Change{AddedExtents: []model.Extent{{}}}}
	require.True(t, (&Command{Commit: &Commit{Effect: effect}}).RequiresExtents())
	require.True(t, (&Command{FinishFork: &FinishFork{Effect: &effect}}).RequiresExtents())
}

func TestOutbox_keepsEachEventUntilItIsTrimmed(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	var indexes []uint64
	for seq := range uint64(maxOutboxTail + 2) {
		requireApplied(t, c, Command{Commit: &Commit{Repo: id, ExpectedSeq: seq, Event: []byte("event")}})
		indexes = append(indexes, c.GetAppliedIndex())
	}
	trimmed := indexes[maxOutboxTail-1 : maxOutboxTail+1] // The last row, and the first event of the tail.
	requireApplied(t, c, Command{TrimOutbox: trimmed})
	c = reloadCatalog(c)
	for _, index := range indexes {
		require.Equal(t, slices.Contains(trimmed, index), c.GetOutboxEvent(index) == nil, "index %d", index)
	}
}

// A collection at the older mark would treat the objects of inherited refs as unreachable.
func TestGarbageMark_movesPastACollectionOrALostLayer(t *testing.T) {
	for _, change := range []model.Change{{Lineage: &model.Lineage{}}, {Collection: &model.CollectionChange{FirstSeq: 1}}} {
		c, id := newCatalogWithRepository(t)
		inherited := &model.Lineage{Ancestors: []model.LayerID{{Repo: model.RepoID{2}, Seq: 1}}}
		require.NoError(t, commitChangeAt(t, c, id, 100, model.Change{MayLeaveGarbage: true, Lineage: inherited}))
		require.NoError(t, commitChangeAt(t, c, id, 200, change))
		require.Equal(t, &model.GarbageMark{Seq: 2, Time: 200, LastGarbageSeq: 1}, c.GetRepository(id).GarbageMark)
		require.Equal(t, []uint64{2}, c.ListPinnedSeqs(id, 0, 10))
	}
}

func TestListRetainingForks_listsTheForksOfEveryCollectedVersion(t *testing.T) {
	c, id := newCatalogWithRepository(t)
	for index, change := range []model.Change{{}, {}, {Collection: &model.CollectionChange{FirstSeq: 2}}, {Collection: &model.CollectionChange{FirstSeq: 3}}} {
		require.NoError(t, commitChangeAt(t, c, id, 1, change))
		requireApplied(t, c, Command{Pin: &AddPins{Parent: id, Forks: []model.RepoID{{2, byte(index + 1)}}}})
	}
	require.Equal(t, []model.RepoID{{2, 2}, {2, 3}}, c.ListRetainingForks(id, id, c.GetRepository(id).State.Collected, 10))
}

func TestPinsAncestors_isFalseForAForkWithoutItsLineage(t *testing.T) {
	c, root := newCatalogWithRepository(t)
	create := newCreateCommand(2, "a/fork", model.PendingFork)
	create.Create.ParentID = root
	fork := create.Create.State.ID
	requireApplied(t, c, create)
	require.True(t, c.PinsAncestors(root))
	require.False(t, c.PinsAncestors(fork))
	requireApplied(t, c, Command{FinishFork: &FinishFork{Repo: fork, Pin: Pin{Lineage: model.Lineage{Ancestors: []model.LayerID{{Repo: root, Seq: 1}}}}}})
	require.True(t, c.PinsAncestors(fork))

	claim := PinClaim{Key: PinKey{Parent: model.RepoID{3}, Fork: fork}}
	requireApplied(t, c, Command{RecordPins: []PinClaim{claim, claim, {Key: PinKey{Fork: model.RepoID{9}}}}})
	require.Equal(t, []model.RepoID{{3}}, c.GetRepository(fork).PinnedAncestors)
}

func TestUpdate_endsSelfProtectionOnlyByProtecting(t *testing.T) {
	for _, isSet := range []bool{false, true} {
		for _, settings := range []model.RepoSettings{{ReadOnly: &isSet}, {DenyForcePush: &isSet}} {
			c, create := New(MemoryStore{}, 0, nullObserver{}), newCreateCommand(1, "a/b", model.Live)
			create.Create.IsSelfProtected = true
			id := create.Create.State.ID
			requireApplied(t, c, create)
			requireApplied(t, c, Command{Update: &Update{Repo: id, Settings: settings}})
			require.Equal(t, isSet, applyNext(t, c, Command{Delete: &id, ByRepositoryToken: true}).Err != nil)
		}
	}
}
