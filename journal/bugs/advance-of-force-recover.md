# The advance of force-recover broke forks, served a pruned secret and repeated a write

- **Found by** an independent model-run test of the admitted bugs, with a survivor's directory assembled from an earlier log and later databases.
- **Symptoms:** After `force-recover` had advanced a repository, a fork in an intact shard became unclonable and was not listed. A fork served
  a secret that it had pruned. A pointer without an LFS object was acknowledged. A keyed landing was applied twice, and a namespace feed had a silent gap. `retaining_forks` forgot a prune.
- **Cause:** `SkipEffects` moved the version and the extents, and nothing else that the skipped entries had changed.
- **Invariant:** A catalog record changes only by entries of its own log.
- **Fix:** No node proposes that command; old logs still replay it. The later versions are [set aside](../design/set-aside-databases.md) for a salvage.
  `force-recover` lists them, the unreadable repositories, and every live fork that inherits a dropped or unreadable version or a lost shard.
- **Tests:** `TestForceRecover_setsAsideTheDatabasesThatAreAheadOfTheLog`, `TestForceRecover_listsTheForksOfDroppedVersionsInIntactShards`, `TestForceRecover_listsTheForksOfALostPack`.
- **Cost:** Such a repository has to be restored under a new id.
- **Wrong guess:** The first test expected the dropped packs to leave `blobs` by themselves. A scan retired one only once the new log had passed the index of its stage,
  which an idle shard never does. Two scans of a replica that has caught up now retire it: `TestScanExtents_retiresAPackWhoseStageARecoveryHasDropped`.
