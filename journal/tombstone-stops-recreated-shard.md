# A tombstone of a lost epoch stops a recreated shard (open)

- **Found by** an independent model-run test of the recovery fixes. 5c1499f has it too.
- **Symptom:** A shard is force-recovered, moves off a node, loses all replicas and is recreated. When a drain moves it back to that node, it can lose its leader: 9 of 64 shards did. `force-recover` refuses because all replicas are reachable, and a restart does not help.
- **Cause:** `Recreate` draws an epoch without the former holder's tombstone, whose epoch can be higher. As a learner, that node takes the tombstone's term. `admitEpoch` stops the voters, and `storeLaterEpochCommit` stores the lost voters, whose reports they then await.
- **Workaround:** Stop the former holder and force-recover the shard. All 200 branches of the test kept their commits.
- **Why it is open:** No fix was implemented. Ignoring tombstones in `storeLaterEpochCommit` does not suffice, because `findVoters` reads the same report. A tombstone can also be the only evidence of a forced recovery that a [returning majority](returning-majority.md) gets. A fix has to order the recreated epoch above every earlier one, including those of unreachable nodes.
- **Test:** `TestRecreate_keepsALeaderWhenAFormerHolderIsAdded` (expected failure). Its control, a tombstone of epoch 0, keeps the leader.
