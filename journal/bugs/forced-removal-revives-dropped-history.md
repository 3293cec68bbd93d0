# A forced removal revived a dropped history

Superseded by [banned disks](../design/banned-disks.md).

- **Found by** an independent model-run test of forced recovery. 5c1499f has it too.
- **Symptom:** After a `force-recover`, the survivor failed, and the two dropped nodes returned with their data, against the procedure. The operator removed the survivor
  through them with `--accept-data-loss`. Up to 7 of 8 repositories lost an acknowledged push, although two newer voters kept running.
- **Cause:** The removal began a random epoch on the dropped log. Where that exceeded the epoch of the recovery, the dropped history replaced the recovered one.
- **Fix:** A removal adds at most 2^14 to the epoch, and a recovery more than 2^17. The dropped history so stays below the recovered one, as it does without a removal.
  Each voter that proceeds can add an increment. Eight always fit, and 64 do on average.
- **Rejected:** The returned nodes [cannot tell this from the loss of one node](returning-majority.md#serving-before-any-contact-cannot-be-prevented), so they cannot refuse the removal.
- **Tests:** `TestExemptVoter_onADroppedMajorityKeepsTheRecoveredHistory`, and `TestBeginEpoch_exceedsTheIncrementsOfEightExemptions` for the bounds.

With separate processes, 16 repositories and 8 shards:

| After the recovery and the removal | Before | After |
| --- | --- | --- |
| The survivor returns | 9 lost their recovered push | None did |
| A voter that the survivor had added returns, and the leaderless shards are force-recovered | 10 lost it | None did |
| The survivor is lost for good, and the older disks serve, add a node and restart | No later push lost | The same, also beside 5c1499f |
| Then a second recovery and removal, and that survivor returns | 13 lost their recovered push | None did |

**Cost:** What the dropped nodes acknowledge after the removal is now always lost if the recovered history returns, instead of in half of the shards.
Likewise, a node that knows of a lost recovery now stops each such shard that it joins, until another `force-recover`.
Two removals that never meet draw the same epoch once in 2^14 cases instead of 2^20. No format changes.

**Remaining:** A node that runs 5c1499f draws the old increments, so the order is certain only if both commands ran on upgraded nodes.
A `force-recover` through the dropped nodes still competes with the first, because it is the documented way to continue from older disks.
