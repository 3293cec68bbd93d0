# A forced removal revives a dropped history

- **Found by** an independent model-run test of forced recovery. 5c1499f has it too.
- **Symptom:** After a `force-recover`, the survivor failed, and the two dropped nodes returned with their data, against the procedure. The operator removed the survivor
  through them with `--accept-data-loss`. Up to 7 of 8 repositories lost an acknowledged push, although two newer voters kept running.
- **Cause:** The removal begins a random epoch on the dropped log. Where that exceeds the epoch of the recovery, the dropped history replaces the recovered one.
- **Open:** No fix was implemented. The returned nodes [cannot tell this from the loss of one node](returning-majority.md#serving-before-any-contact-cannot-be-prevented), for which the removal exists.
  They could refuse it once they have cached the recovery's map, but that covers only a recovery of shard 0 whose map reaches them, and would also block shards after a [lost recovery](map-of-lost-recovery.md).
  A removal could instead take a smaller epoch increment than any recovery. That changes the order of histories, in an area where [four fixes failed](epoch-record-admits-stale-disk.md), and is untried.
- **Test:** `TestExemptVoter_onADroppedMajorityKeepsTheRecoveredHistory` is the expected failure.
