# Copies that 679e562 made counted against the quota

- **Found by** an independent model-run test of operations.
- **Symptom:** A fork with 100 kB of its own and `max_bytes` of 400 kB refused every push after the upgrade.
- **Cause:** A flattening records the size of its copies only from cluster version 3.
- **Fix:** At cluster version 4, the first write to such a fork measures its packs with negative ordinals, which start with the copies, and stores that credit. It is at most the size of the layers that left the lineage.
- **Cost:** If a merge has added pushes to those packs, some of their bytes can be exempt too. Each write to a fork without credit whose lineage lacks its parent makes one more call to its worker.
- **Remaining:** No record separates the old copies if 5c1499f has since collected or flattened the fork, or merged its parent into it. Neither does any identify the refs that were copied.
- **Tests:** `TestUpgrade_inheritedCopiesDoNotCountAgainstTheQuota`, and `TestUpgrade_knownIssueUnidentifiedCopiesCountAgainstTheQuota` for the remainder.
- **Regression:** An independent model-run review found that a fork of an unwritten fork looked flattened, since its lineage lacks its parent too. The gateway spooled 30 MiB with 1 MiB of quota left, before the owner refused the push. A fork point proves that the first effect had cluster version 3, so such a fork now gets neither the credit nor the extra call (`TestRepository_GetMaxUncreditedBytes_isZeroForAForkOfAnUnwrittenFork`). A first effect without a fork point sets key `S` instead (`TestOwner_allowsNoUncreditedBytesToAForkWithoutAForkPoint`). If an earlier release wrote that effect, the record does not separate the two cases, which the first test has as an expected failure.
