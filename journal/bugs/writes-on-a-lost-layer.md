# A fork acknowledged a push on a version that a forced recovery had dropped

Superseded by [banned disks](../design/banned-disks.md), from cluster version 5.

The journal admitted it, and an independent model-run test reproduced it: the push became unreadable when the fork's nodes restarted.
The loss was noticed only when a layer was loaded, and the layer was cached.

When a recovered shard asks the others to claim their pins, they now also check each layer of that shard, and mark the forks of a lost one. Those refuse pushes and
forks. It needs cluster version 4. The test is `TestLostLayers_affectOnlyTheForksThatInheritThem`.

## A push before the mark

A push between the recovery and that request was still acknowledged, as was any later one if the check of the layer had failed.

The owner now needs the recovery epoch of each ancestor's shard before a push, confirmed within the last 800 ms. A forced replica waits about a second
before it begins an epoch, so a push that starts after a recovery sees it. In an epoch above 0 the owner also has each layer checked, once for each epoch.
It cannot proceed without an answer, because a silent shard may have been recovered behind a partition. This needs cluster version 4.
Pushes that precede the recovery are among the writes that the operator gives up.

- **Cost:** Up to one confirmed read for each node and ancestor's shard every 800 ms. A push to a fork waits for an election in an ancestor's shard,
  and gets 503 while that shard is leaderless. A layer that was written after a recovery is exported once more for each node whose forks inherit it. The effect on throughput was not measured.
- **Test:** `TestCommitPush_refusesAnUnmarkedForkOfADroppedVersion`.
