# Pruning the refs of purged forks exceeded a worker's memory

- **Found by** an independent model-run test of disk faults.
- **Symptom:** Every checkpoint was OOM-killed on all replicas. In one run, a long checkpoint also outlasted the shutdown timeout.
- **Cause:** One DELETE collected all keys in memory. The loop over batches of effects ignored its context.
- **Fix:** Refs are deleted in ranges of 2,048 keys, verification keeps counters per version instead of per row, and a checkpoint checks its context between batches.
- **Tests:** `TestCheckpoint_prunesMoreRefNamesThanFitInMemory`, `TestWriteEffectBatches_endsWithItsContext`.
- **Cost:** A second pass over the keys of refs. Not measured.

**Cost.** On a busy machine, the checkpoints of 16 updates of 8,000 long refs took 170 s with all fixes since 5c1499f, and 89 s on that release, in one run each.

## The checkpoints of those updates took minutes

- **Symptom:** On 56d36bbc, with three nodes on one disk, the log was not bounded within 120 s in 2 of 2 runs. A third run ended with logs of 148 to 156 MiB at `--checkpoint-bytes=4MiB`.
- **Cause:** The disk. Each effect of 8 MB is a batch of its own, and each batch verifies, updates and prunes all refs, up to 360 MB.
  A worker's cgroup has 70 MB left for the page cache, so each pass read the file from the disk again, and readahead evicted pages before their use.
- **The regression:** One [surplus event](../design/surplus-events.md) made a checkpoint verify the refs a second time, only to omit about 24 MB of events. That was a third to a half of the time of most batches.
- **Wrong guesses:** The priority of exclusive workers, and the limiter. The workers waited for the disk. Nor was 06eae7c fast: beside a second such cluster, it also missed the 120 s.
- **Fix:** A checkpoint omits the events only if they are larger than the other tables, or if over 1,000 are surplus.
  The node prefetches a file of 32 MiB to 1 GiB that the checkpoint will read entirely, so its pages do not count against the worker's cgroup.
- **Tests:** `TestReadStoredState_omitsEventsOnlyIfTheyOutweighTheOtherTables`, `TestPrefetchForCheckpoint_readsALargeDatabase`.
- **Cost:** Such a file now occupies the node's page cache, like a pack. The effect on other repositories was not measured.

The table has the disk reads of a worker in MiB, from `/proc/self/io`, for a late batch. The node's prefetch, at most the size of the file, is not included.
Each column is one run on a machine with other load on its disk.

| Pass | Before, 11th update | One verification, 15th | Also the prefetch, 15th |
| --- | --: | --: | --: |
| `integrity_check` | 509 | 1,023 | 0 |
| Rows | 510 | 705 | 0 |
| Update | 549 | 900 | 0 |
| Pruning and commit | 259 | 486 | 441 |
| Second `integrity_check` | 451 | | |
| Time until the log is bounded, s | Over 120 | Over 120 | 61 |

The whole stress run then passed three times of three, in 82 to 117 s with its purge, at load averages of 84 to 168 on 32 cores. It had no OOM kill.

**What remains.** The work still grows with the square of the number of such updates, because the key of `refs` starts with the name, so each update rewrites every page.
Another key would be a new stored form. Larger batches need more of a worker's memory. Pruning only in the last batch was not built: it would save reads, but no writes.

## One update for many effects did not shorten them

The commit "Extend an update of the tables in proportion to its database" let one call of a worker take effects of up to a quarter of the database's size.
The worker read them from the log in batches, and verified and pruned once, so the number of passes grew only with the logarithm of the backlog.
The next commit, "Return to one update of the tables for each batch", removed it.

Each update changed 8,000 refs of about 970 bytes, and a fork followed it. Both builds ran at the same time on five cores, at load averages of 44 to 63. Each cell is one run.
The calls and the CPU time include those of the pushes. No worker was killed.

| | 16 updates, three nodes: before | Extended | 32 updates, one node: before | Extended |
| --- | --: | --: | --: | --: |
| Exclusive calls | 64 | 31 | 64 | 39 |
| CPU time of workers, s | 136 | 105 | 152 | 102 |
| Until the log was below 24 MiB, s | 111 | 122 | 172 | 176 |
| Database file, MiB | 476 | 586 | 953 | 1,241 |

Wrong guess: that the repeated passes were most of the time. Without them the workers waited instead. That was not traced. A likely cause is that a long call's own pages
count against the worker's cgroup and are read again from the disk, whereas the node prefetches the file between short calls. A fix probably needs a key of `refs` that keeps one update's rows together.

`TestCheckpoint_updatesALargeDatabaseOnceForSeveralBatchesOfEffects` shows the repeated passes as an expected failure.
