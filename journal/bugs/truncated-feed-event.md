# The feed of a namespace lost the updates of a large push

**Found by** a model-run test of the limits that the manual admitted.

**How it showed.** After a push of 300 refs and a purge, the event was `truncated` and had no update.

**Cause.** An event with more than 256 updates or 64 KiB was stored without them, and the gateway read them from the repository, which a deletion or its own retention ends.

**Invariant.** Every update is in the outbox of its shard or in the feed of its namespace, for as long as the feed retains its event.

| Option | Verdict |
|---|---|
| Put the whole event in the push's log entry | The entry would double, so pushes that fit in 16 MiB today would be refused |
| Complete the event when it is forwarded | A purge would have to wait for the feed's shard |
| **Take the updates from the effect, when the entry is applied** | Chosen, from cluster version 6. The entry does not change |

The feed's shard also has entries of 16 MiB, so an event is divided beyond 4 MiB, which is about 40,000 updates. I first meant to divide at 256 updates. That would have split
pushes that readers get as one event today. The stream of a purged repository joins the parts again, because its cursor names a whole write, and it returns none unless it has all.

**Tests.** `product.TestFeedsNamePusherAndForcedUpdates`, `owner.TestNamespaceFeed_storesEveryUpdateOfAPushThatExceedsOneEvent`,
`catalog.TestSplitEvent_keepsEveryUpdateWithItsAttribution` and `upgrade.TestScenario_largeFeedEventsAndAuditSeals`.

**Cost.** Each replica decodes the effect of a large push once more. Its updates count against the feed's size, so they displace older events. Events from before version 6 can still be truncated.
