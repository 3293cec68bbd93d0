# The fork of a deep chain waits for a copy

- **Found by** a comparison of the product with its promise of instant forks.
- **Symptom:** On three nodes of a busy machine, the fork of a repository with 17 ancestors took 0.35 s if the newest one had received a
  push of 100 MB, and 5.2 s with 600 MB. Most other forks of those chains took 5 to 14 ms. Each size ran once.
- **Cause:** The fork waits until its parent is [flattened](compaction-and-flattening.md#layers), which copies that push to the replicas.
- **Open.** Two fixes were rejected without being built. A fork that does not wait inherits the long lineage, so every later generation has one
  more ancestor and copies the same push again. A layer that refers to another repository's pack needs a new stored form, and new rules for pins and collections.
- **Test:** `TestFork_ofDeepChainDoesNotWaitForTheCopyOfALargePack` is expected to fail.
