# The fork of a deep chain waits for a copy

- **Found by** a comparison of the product with its promise of instant forks.
- **Symptom:** On three nodes of a busy machine, the fork of a repository with 17 ancestors took 0.35 s if the newest one had received a
  push of 100 MB, and 5.2 s with 600 MB. Most other forks of those chains took 5 to 14 ms. Each size ran once.
- **Cause:** The fork waits until its parent is [flattened](../design/compaction-and-flattening.md#layers), which copies that push to the replicas.
- **Fix:** A flattening treats the newest sealed layer that it would copy as the first ancestor. It and the older layers stay shared, and the 16 are counted from it. The owner asks its worker once whether a lineage needs a flattening.
  With a push of 600 MB in a chain of 38, the slowest fork took 24 ms instead of 6.1 s (one run each).
- **Cost:** A parent can have 64 ancestors. On three nodes and four cores, 10,000 forks at the 63rd generation took 10.6 s, and 10.1 s at the 15th.
- **What failed:** A merge from the parent still copied its objects above 16 layers, and so got 413 under a small quota, as an independent model-run test of the fix found. It now counts layers as the flattening does.
- **Rejected by reasoning:** A fork that does not wait inherits the long lineage, so every later generation copies the same push again. A layer that refers to another repository's pack needs a new stored form, and new rules for pins and collections.
- **Open:** A worker holds every layer's refs and inline packs, so only 48 layers with 4 MiB of those are skipped. A fork still waits for the copy of a large layer beyond that, and of layers below 32 MiB each.
- **Tests:** `TestFork_ofDeepChainDoesNotWaitForTheCopyOfALargePack`, `TestPlanFlattening_boundsAChainAndCopiesNoSealedLayerWithinItsLimits`, and for the remainder `TestPlanFlattening_knownIssueCopiesLargeLayersBeyondItsLimits`.
