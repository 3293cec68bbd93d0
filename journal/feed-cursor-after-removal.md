# A removal that drops nothing invalidates namespace cursors (open)

An independent model-run test of operations removed a lost machine after a full outage. Every push was intact, but the feed's cursor got 409.
The removal begins an epoch, and the feed refuses the cursors of all earlier epochs.

A fix marked the epochs of removals, and accepted earlier cursors up to the position at which their epoch ended. It was undone, because
its author found a silent gap. If a second disk is stale, the removal drops events of pushes that other shards still have, and a reader
with an earlier cursor skipped them without an error. No survivor can tell a stale disk from a current one. A needless 409 is the lesser harm.

A fix has to compare the feed with what each source shard has removed from its outbox, which no shard records. That was not built.

Tests: `TestFeed_refusesASurvivingCursorOfAnyEarlierEpoch` fails with the undone fix, and `TestExemptVoter_beginsAnEpochIfAStaleDiskDropsACommittedEntry`
shows the loss. `TestRemove_keepsNamespaceCursorsIfItDropsNothing` is the expected failure.
