package catalog

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
)

// A replica of release 5c1499f applies the same commands, so each difference must wait for cluster version 4.
// test/upgrade covers the differences that a running cluster reaches within seconds.
func TestApply_changesOfClusterVersion4DoNotAffectVersion3(t *testing.T) {
	parent, fork := model.RepoID{1}, model.RepoID{2}
	importID, idempotency := model.ImportID{Repo: fork}, new(model.Idempotency)
	appendEvent := func(origin Origin) Command {
		return Command{AppendEvents: []*OutboxEvent{newOutboxEvent(1, origin, "a/b")}}
	}
	hasReview := func(c *Catalog) bool { return len(c.ListHousekeepingTasks(HousekeepingTask{}, 0, 1)) > 0 }
	var manyPins []Command
	for seq := range uint64(MaxUpdatePins) {
		manyPins = append(manyPins, Command{Commit: &Commit{Repo: parent, ExpectedSeq: seq}},
			Command{Pin: &AddPins{Parent: parent, Forks: []model.RepoID{{1, 1}, {1, 2}, {1, 3}}, IsUpdate: seq > 0}})
	}
	// The first of these forks has four pins. Its removal takes the number of pins below a power of two, but not that of the forks.
	var forks []model.RepoID
	for index := range 2*maxAlwaysReviewedForks - 1 {
		forks = append(forks, model.RepoID{2, byte(index)})
	}
	unpinning := []Command{{Commit: &Commit{Repo: parent}}, {Pin: &AddPins{Parent: parent, Forks: forks}}}
	for seq := range uint64(3) {
		unpinning = append(unpinning, Command{Commit: &Commit{Repo: parent, ExpectedSeq: seq + 1}}, Command{Pin: &AddPins{Parent: parent, Forks: forks[:1], IsUpdate: true}})
	}
	unpinning = append(unpinning, Command{Delete: &parent}, Command{Unpin: &PinKey{Parent: parent, Fork: forks[0]}})
	for name, test := range map[string]struct {
		commands  []Command
		isChanged func(*Catalog) bool
	}{
		"a used idempotency key makes a commit stale": {[]Command{
			{Idempotency: idempotency, PutIdempotencyRecord: []byte{1}},
			{Attempts: []model.Attempt{{Nonce: 1}}, Commit: &Commit{Repo: parent, Pushes: []Push{{Idempotency: idempotency}}}},
		}, func(c *Catalog) bool { return c.GetRepository(parent).State.Seq == 0 }},
		"table h has a row for a lower epoch": {
			[]Command{appendEvent(Origin{Epoch: 2, Index: 1}), appendEvent(Origin{Epoch: 1, Index: 1})},
			func(c *Catalog) bool { return len(listFeedNames(c, "a", 0)) == 2 },
		},
		"a row of table g outlasts its events": {
			[]Command{appendEvent(Origin{Index: 1}), {Time: (feedRetention + feedExpiryStep).Milliseconds(), Expire: true}},
			func(c *Catalog) bool { return getRow[feedSummary](&c.overlay, feedSummaryTable+"a") != nil },
		},
		"a feed event has its epoch": {
			[]Command{{PinRebuild: &PinRebuild{Epoch: 1}}, {Commit: &Commit{Repo: parent, Event: []byte{1}}}},
			func(c *Catalog) bool { return c.ListOutbox(0, 1)[0].Event.Epoch == 1 },
		},
		"table J has two versions with one sequence number": {[]Command{
			{Import: &Import{ID: importID, ReleasesKey: true, Begins: true, Create: newCreateCommand(2, "a/b", model.Importing).Create}},
			{Import: &Import{ID: importID, Pins: []model.VersionMapping{{Source: model.LayerID{EffectID: 1}}, {Source: model.LayerID{EffectID: 2}}}}},
		}, func(c *Catalog) bool { return c.GetRepository(fork).PinCount == 2 }},
		"a restored pin gets a lineage": {[]Command{
			{Commit: &Commit{Repo: parent, Effect: Effect{Change: model.Change{Lineage: &model.Lineage{Ancestors: []model.LayerID{{Seq: 1}}}}}}},
			{RebuildPins: []PinClaim{{Key: PinKey{Parent: parent, Fork: fork}, Seq: 1}}},
			{Pin: &AddPins{Parent: parent, Forks: []model.RepoID{fork}, IsUpdate: true}},
		}, func(c *Catalog) bool {
			_, pin := c.findPinRow(PinKey{Parent: parent, Fork: fork}, 1)
			return pin != nil && len(pin.Lineage.Ancestors) > 0
		}},
		"restoring a fork requests a review": {[]Command{
			{Create: &model.Repository{State: model.RepoState{ID: fork}, Name: "a/b", Phase: model.Live, ParentID: parent}},
			{Delete: &fork, RestoreWindow: 1000}, {Restore: &Restore{Name: "a/b"}},
		}, hasReview},
		"the limit of reviews counts forks": {append(manyPins, Command{Delete: &parent}), hasReview},
		"removed update pins request no review": {unpinning, func(c *Catalog) bool {
			return c.ListHousekeepingTasks(HousekeepingTask{}, 0, 1)[0].Index < c.GetAppliedIndex()
		}},
	} {
		for _, version := range []model.ClusterVersion{model.ClusterVersion3, model.ClusterVersion4} {
			c, _ := newCatalogWithRepository(t)
			for _, command := range test.commands {
				command.Version = version
				applyNext(t, c, command)
			}
			require.Equal(t, version == model.ClusterVersion4, test.isChanged(c), "%s, at version %d", name, version)
		}
	}
}

// Command.SetVersion keeps FeedDeliveries out of a command of cluster version 3.
func TestApply_writesTableGOnlyAfterAFeedDelivery(t *testing.T) {
	c, _ := newCatalogWithRepository(t)
	applyNext(t, c, Command{Version: model.ClusterVersion3, PinRebuild: &PinRebuild{Epoch: 1}})
	require.False(t, c.HasKeptFeedsUntil(model.FeedCursor{}))
	applyNext(t, c, Command{Version: model.ClusterVersion4, FeedDeliveries: []FeedDelivery{{Shard: 1}}})
	applyNext(t, c, Command{Version: model.ClusterVersion4, PinRebuild: &PinRebuild{Epoch: 2}})
	require.True(t, c.HasKeptFeedsUntil(model.FeedCursor{Epoch: 1}))
}
