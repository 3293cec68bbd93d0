# Pruning the refs of purged forks exceeded a worker's memory

- **Found by** an independent model-run test of disk faults.
- **Symptom:** Every checkpoint was OOM-killed on all replicas. In one run, a long checkpoint also outlasted the shutdown timeout.
- **Cause:** One DELETE collected all keys in memory. The loop over batches of effects ignored its context.
- **Fix:** Refs are deleted in ranges of 2,048 keys, verification keeps counters per version instead of per row, and a checkpoint checks its context between batches.
- **Tests:** `TestCheckpoint_prunesMoreRefNamesThanFitInMemory`, `TestWriteEffectBatches_endsWithItsContext`.
- **Cost:** A second pass over the keys of refs. Not measured.

**Cost.** On a busy machine, the checkpoints of 16 updates of 8,000 long refs took 170 s with all fixes since 5c1499f, and 89 s on that release, in one run each.

**Open.** On 56d36bbc, with three nodes on six cores and a shared disk, the checkpoints of those updates did not bound the log within 120 s in 2 of 2 runs.
A third run went on to the purge after 30 s. It had no OOM kill and no failed checkpoint, but logs of 148 to 156 MiB at `--checkpoint-bytes=4MiB`, so its pruning may not have run.
On 06eae7c the logs had 72 to 80 MiB after 35 s. One long checkpoint is the likely cause, but it was not examined.
