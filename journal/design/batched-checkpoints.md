# Batched and yielding checkpoints

## Problem

With [spare processors](spare-processors.md), a checkpoint no longer stopped a node, but it still came as a burst. Each of 16 shards wrote 2,500 new databases
in 5 s of its turn of 19 s, on all three replicas at once. A writer was added every second, so after four seconds the rate had risen only from 630 to 710 files a
second, and the mean sync of the log from 1.2 to 6.3 ms. An execution trace put 84% of the time in system calls in `fdatasync`, and 11% in creating the files.

## Invariant

The catalog of a checkpoint is stored only after each journal's own descriptor, open since before its write, has reported success for its writeback and its
`fdatasync`, and after the directory's sync. Until then the log is kept.

A database's lock is now released between the write and the sync. Whoever takes it finds a file that is ahead of the catalog and may not be durable, as after a
crash or a failed sync before. A repair or a peer's request then has a worker rewrite the file, and a snapshot syncs the files that it keeps.

## Sharing the sync

A C program created 512 files of 14 KB, and then appended 5 KB to each, beside a thread that overwrote and synced a page every 4 ms, like the log.
Each file system was a new loop device on a busy machine, and each row is one run. Cells are creation; append.

| ext4 with a journal | Time, µs a file | CPU of the writer | Flushes a file | The log's p50, ms | p99 |
| --- | --- | --- | --- | --- | --- |
| No writer | | | | 0.8; 0.9 | 1.2; 2.1 |
| Write and `fdatasync` each | 2,163; 1,500 | 251; 148 | 2.0 | 1.1; 0.9 | 3.4; 2.8 |
| **Write 16, start their writeback, wait for it, `fdatasync` each** | 362; 347 | 100; 65 | 1.07 | 1.0; 1.0 | 1.8; 2.0 |
| The same with 32 | 347; 298 | 96; 59 | 1.04 | 1.1; 0.9 | 3.0; 2.3 |
| Write 32, `syncfs` | 214; 177 | 63; 30 | 0.15 | 1.3; 1.9 | 3.1; 5.5 |

| Time, µs a file | Each | **16** | `syncfs` |
| --- | --- | --- | --- |
| XFS | 1,277; 1,169 | 366; 332 | 152; 140 |
| ext4 without a journal | 1,157; 897 | 384; 327 | 159; 119 |

`syncfs` is twice as fast again on an empty file system. But it writes every dirty page, including the cache and uploads: on the machine's shared disk it once took
3,700 µs a file, and the log's p99 was 163 ms. It also reports no failed writeback before Linux 5.8. The remaining flush of each file costs nothing on a device without a volatile cache.

Wrong guess: that a checkpoint delays the log mainly through the file system's journal. The log overwrites allocated blocks, so its sync needs no commit, and one writer
raised its p99 about as much without a journal (to 2.0 ms). It waits in the device's queue, so what matters is the number of writers.

Not built: one file for the journals of many repositories, which would remove the inode and the flush of each. It is a new stored form, and every reader and copier of a database would need a second source.

## Spreading the batches

| Option | Verdict |
| --- | --- |
| Elastic work without a bound | Not built. The guaranteed share of two CPUs writes about 250 files a second, so the log of a saturated node would grow without end |
| A fixed rate | Not built. It is too slow for a node with many written repositories, and needlessly slows an idle one |
| **Elastic until the next checkpoint is due** | Chosen. A checkpoint that has the node to itself has time; one that meets the next has not |

A batch waits for the limiter for at most 100 ms, and a checkpoint for at most 15 s in all. It stops yielding, and adds writers as before, when a second checkpoint writes databases, a busy repository
needs the next one, the disk is low, or the disk has put it a second behind its schedule. Updates of the tables follow the batches, and run in workers as before.

[The result on three nodes](spare-processors.md#measurements) includes both changes.

**Cost.** On a loaded node, a move or a snapshot can wait up to 15 s longer for a shard's running checkpoint. A writer keeps 16 files open instead of one.
