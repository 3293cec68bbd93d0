# A running collection kept a fork from flattening its parent

- **Found by** `TestGC_countsADescendantThatHasCopiedTheRemovedObjects`, which failed once with the race detector on a busy machine.
- **Symptom:** A chain of 19 forks kept all 17 purged ancestors.
- **Cause, from the code:** The purge of a parent starts a collection of its fork, which excludes a flattening. A fork that arrived meanwhile inherited the long lineage, and its own fork could meet the same race.
- **Fix:** The fork waits for the collection, and then for the flattening.
- **Test:** `TestFork_flattensItsParentAfterARunningCollection`. With six copies at once on two cores, the first test failed twice before the fix, and passed all 120 runs after it.
- **Cost:** Such a fork waits during the [first 3 s of the collection](fork-waits-for-collection.md). After that it inherits the long lineage, which a later fork flattens.
