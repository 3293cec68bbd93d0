# A removal that dropped nothing invalidated namespace cursors

- **Found by** an independent model-run test of operations.
- **Symptom:** A lost machine was removed after a full outage. Every push was intact, but the feed's cursor got 409.
- **Cause:** The removal begins an epoch, and the feed refused the cursors of all earlier epochs.
- **What failed:** Accepting cursors up to the position at which their epoch ended. If a second disk is stale, the removal drops events of pushes that other shards still have, and no survivor can tell.
- **Fix:** The senders can tell. From cluster version 4 a feed acknowledges events with its position, which the sender stores when it trims its outbox. For a cursor of an earlier epoch, the feed's leader asks every shard once, and accepts it if neither the cursor nor any delivery is beyond the end of its epoch. A feed refuses a sender's events until that has stored its deliveries to earlier epochs. A log that never reached version 4 records no end, and refuses the cursor.
- **Cost:** A row for each pair of shards that exchange events, and one log entry for a shard's first stream. Such a cursor gets 503 while any shard is leaderless.
- **Tests:** `TestRemove_keepsNamespaceCursorsIfItDropsNothing`, `TestForceRecover_leavesNoSilentGapAfterASurvivingNamespaceCursor`, `TestTranslateFeedCursor_requiresEveryDeliveryOfEveryShard`.
