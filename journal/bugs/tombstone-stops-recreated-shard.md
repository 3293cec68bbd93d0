# A tombstone of a lost epoch stopped a recreated shard

- **Found by** an independent model-run test of the recovery fixes. 5c1499f has it too.
- **Symptom:** A shard is force-recovered, moves off a node, loses all replicas and is recreated. When a drain moves it back to that node, it can lose its leader: 9 of 64 shards did. `force-recover` refuses because all replicas are reachable, and a restart does not help.
- **Cause:** `Recreate` draws an epoch without the former holder's tombstone, whose epoch can be higher. As a learner, that node takes the tombstone's term. `admitEpoch` stops the voters, and `storeLaterEpochCommit` stores the lost voters, whose reports they then await.
- **Fix:** A recreated shard starts 2^24 above the epoch that the [placement map records](returning-majority.md#what-other-nodes-can-tell-them) for it. That margin covers at least 16 recoveries which the map lacks, as before cluster version 4. No former holder has to be reachable.
- **Rejected:** Ignoring tombstones, which can be the only evidence of a forced recovery.
- **Limits:** One shard can be recreated about 3,800 times. If an earlier release recreated it below a tombstone, stop the former holder and force-recover the shard.
- **Test:** `TestRecreate_keepsALeaderWhenAFormerHolderIsAdded`.
