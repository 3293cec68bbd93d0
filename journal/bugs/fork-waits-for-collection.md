# Forks of a deep parent waited for its whole collection

- **Found by** an independent model-run review of the [previous fix](collection-prevents-flattening.md). Release 5c1499f does not have it.
- **Symptom:** During a prune of a parent with 17 ancestors, its forks took up to 5 s. The documentation named no such wait.
- **Cause:** Each pin batch started its own timeout of 3 s, and the batches of one parent are serial. A fork waited for the previous batch and then for its own.
- **Fix:** All batches share one deadline, 3 s after the collection was requested. [The rules of flattening](../design/compaction-and-flattening.md#storage) state the wait.
- **Tests:** `TestFork_doesNotWaitForACollectionAfterItsForkDeadline` and `TestCollectGarbage_setsTheForkDeadlineOfItsCollection`.
- **Cost:** A fork that arrives later in a collection inherits the long lineage, which a later fork flattens.
