# Namespace feeds discarded a recreated shard's pushes

Independent model-run tests of the REST API and of operations recreated a shard that had been force-recovered earlier. Its later pushes never
reached the namespace feeds. A recreated shard knows nothing of its old epoch, and chose a lower one half of the time. The feed took every event
of a lower epoch for a repetition.

From cluster version 4 the feed keeps the last index of each epoch. Marking an epoch as ended was rejected, because one delayed call from the
lost history would then end the living one. Events that were discarded before the fix stay lost.

Test: `TestFeed_storesEachEventOfARecreatedShardOnce`.

Cost: a row for each epoch. From a shard's second recovery on, a delayed call can add the event of a dropped write after newer events.
