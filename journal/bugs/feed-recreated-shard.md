# Namespace feeds discarded a recreated shard's pushes

Independent model-run tests of the REST API and of operations recreated a shard that had been force-recovered earlier. Its later pushes never
reached the namespace feeds. A recreated shard knows nothing of its old epoch, and chose a lower one half of the time. The feed took every event
of a lower epoch for a repetition.

From cluster version 4 the feed keeps the last index of each epoch. Marking an epoch as ended was rejected, because one delayed call from the
lost history would then end the living one. Events that were discarded before the fix stay lost.

That let a delayed call add the event of a dropped write after newer events, from a shard's second recovery on. A call now names its senders' epochs.
If the feed has seen a higher one, its leader asks the source shard for the current epoch and refuses any other. The refusal stores nothing and the
sender repeats its call, so it cannot lose an event.

Tests: `TestFeed_storesEachEventOfARecreatedShardOnce` and `TestAppendEvents_refusesADelayedEventThatASecondRecoveryDropped`.

Cost: a row for each epoch, and one more read for each batch of events of a shard that was recreated with a lower epoch.
