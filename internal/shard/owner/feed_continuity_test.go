package owner

import (
	"testing"

	"github.com/stretchr/testify/require"

	"gitfleet/internal/model"
	"gitfleet/internal/shard/catalog"
	"gitfleet/internal/support/prerequisite"
)

func TestTranslateFeedCursor_requiresEveryDeliveryOfEveryShard(t *testing.T) {
	prerequisite.SkipIfShort(t)
	t.Parallel()
	for delivered, isKept := range map[model.FeedCursor]bool{{Position: 1}: true, {Position: 2}: false, {Epoch: 3, Position: 1}: false, {Epoch: 7, Position: 9}: true} {
		feed, source := startTwoShards(t)
		require.NoError(t, feed.asFeed().RecordFirstFeedDelivery())
		event := &catalog.OutboxEvent{Origin: catalog.Origin{Index: 1}, Event: model.FeedEvent{Repo: model.NewRepoID(2), Name: "a/b"}}
		requireCommand(t, feed, catalog.Command{AppendEvents: []*catalog.OutboxEvent{event}})
		requireCommand(t, source, catalog.Command{FeedDeliveries: []catalog.FeedDelivery{{Shard: 1, Cursor: delivered}}})
		const epoch model.RecoveryEpoch = 7
		requireCommand(t, feed, catalog.Command{PinRebuild: &catalog.PinRebuild{Epoch: epoch}})
		feed.Term = epoch.GetFirstTerm()

		for position, isValid := range []bool{isKept, isKept, false} {
			cursor, err := feed.asFeed().TranslateFeedCursor(model.FeedCursor{Position: uint64(position)})
			require.NoError(t, err)
			require.Equal(t, isValid, cursor.Epoch == epoch, "position %d after the delivery of %v", position, delivered)
		}
	}
}
