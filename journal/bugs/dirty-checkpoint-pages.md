# The dirty pages of a checkpoint filled its worker's cgroup

- **Found by** a stress run of 16 updates of 8,000 long refs on an overloaded machine. One of five runs had one OOM kill on each of three nodes.
- **Invariant:** The memory that a checkpoint cannot release, which includes its dirty pages, does not grow with the database.
- **Cause:** A checkpoint synced only at its end. In samples of `memory.stat`, its workers stayed at the limit with 61 MiB of anonymous memory and 66 MiB of dirty pages.
  Cgroup v1 does not throttle such a writer. It wakes the flusher, and kills the process if no page reaches writeback in time.
  The nodes shared one disk and ran the same checkpoint, which would explain one kill on each.
  **The kill itself was not reproduced**, even in two shorter runs on a loop device that stalled for 1 to 2 s at a time. The cause is inferred from the samples.
- **Wrong guess:** that the `DELETE` of [pruning-memory.md](pruning-memory.md) had returned, or that a starved garbage collector let the heap grow. No worker had more than 88 MiB of anonymous memory.
- **Fix:** Every page goes through `pagemap.File`, which after each 2 MiB waits for the previous writeback and starts the next.
  SQLite therefore writes a copy through the same VFS as appended pages. The change of the page size uses `VACUUM INTO`, because `VACUUM` passes the database through a temporary file of its own.
- **Other readers and writers:** The stored bytes and the order of the syncs are as before, so backup, repair and upgrades are not affected. A failed writeback fails the checkpoint.
- **Test:** `TestCheckpoint_boundsItsDirtyBytes`. Its three checkpoints had 3.6, 7.2 and 14.4 MB dirty at once before the fix.
  In the stress run, the most dirty memory of a worker fell from at least 73 MiB to 5 MiB.

| CPU time of a checkpoint, ms; one run each on busy cores | Before | After |
| --- | --- | --- |
| New database of 14 KB | 1.0 | 1.1 |
| Update of a database of 96 KB | 2.4 | 2.1 |
| New database with 1 MiB of rows | 4.8 | 4.5 |
| New database with 64 MiB of rows | 90 | 170 |

The last row of that table had [another cause](unchanged-page-size.md).

A timer that starts the writeback, as for spill files, was not built: it bounds the age of dirty pages, and not their number.
