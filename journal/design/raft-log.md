# The shared Raft log

## Problem

Every push must be synced on two machines. In earlier experiments, 64 writers cost over 100 µs of CPU per
record on separate files, 14 µs in one growing file, and 9 µs in one file that had been written before.
Pebble cost 80 µs per push, and 133 µs with its compactions. So all groups share one append-only log.

## Decisions

| Choice | Reason |
| --- | --- |
| Segments are recycled | It gives the cost of a pre-written file without writing it twice. A random salt per segment invalidates the old frames |
| A new segment is extended with up to 512 KiB of zeros ahead of its frames | Segments are recycled only after the first truncation. Until then every sync allocated blocks. This saved 4% of the main job's CPU at 5,400 operations/s, [time-sliced](../measurements/main-job.md#method) |
| The first frame of a batch is marked | A marked frame after a damaged one proves that the damaged one was synced, which separates corruption from a torn write |
| Replay continues after corruption | Stopping would roll back every group for one bad sector, also when a checkpoint covers the lost record |
| An entry stores the previous entry's term | Replay can then not join two histories across a gap |
| An entry stores the commit index | No write for the commit index alone, and a torn write cannot keep a membership change while losing the commit of the one before |
| A failed batch is written again, not only synced again | A failed `fdatasync` may mark its pages clean |
| Groups checkpoint in turns | The oldest segment has entries of every group, so emptying it would start all checkpoints at once |

## Restart

`BenchmarkRestart` replays and applies 1 GB in 48 groups. The first version took 4.2 s. About 40% of that
was the library searching the unapplied log for membership changes before a campaign, during which the
node sent no heartbeat. A replica now campaigns only after it has applied its backlog.

## Mistakes

The retry of a failed batch read the first frame's length with the batch mark still set, and panicked.
The first full disk would have crashed the node. `TestLog_Sync_rewritesBatchAfterFailure` found it.
