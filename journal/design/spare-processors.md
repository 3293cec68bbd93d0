# Spare processors for blocking calls

## Problem

An independent model-run test of limits saw gateways refuse about 5,000 operations at half load while the nodes wrote a checkpoint of
50,000 new forks. The nodes had hundreds of queued requests and used one of their two CPUs.

A goroutine keeps its Go processor during a system call. The runtime's monitor takes the processor only if it sees the same call twice, and after a
millisecond without success it looks only every 10 ms. So a series of syncs of 1 ms keeps a processor for ever. A checkpoint added a writer each second, and
`threads.RequestAll` could not exceed `--cpus`. The limiter took the resulting scheduling delay for saturation.

## Invariant

While calls wait for a disk, at least half of the processors that the governor has chosen for requests remain for them, and on average all of them.
No system call changes, so durability and the reporting of errors do not either.

## Options

| Option | Verdict |
| --- | --- |
| `entersyscallblock` through `go:linkname` | It ended the refusals in that test's one run, but is an internal of the runtime |
| Linux AIO with an eventfd, as the log uses on one thread | Not built for the rest. It has only `fsync` and `fdatasync`: no creation, unlink, `syncfs` or `sync_file_range`. It moves CPU time out of the node's cgroup, and a test cannot fail or delay the sync of one path |
| `io_uring` | Not built. Docker's default seccomp profile refuses it, so a second path would remain |
| A helper process | Not built. Pebble and the open files of extents would need their descriptors passed, and the helper could go on writing after its node was killed |
| **Raise `GOMAXPROCS` by the number of blocking calls** | Chosen. It covers every call, and also Pebble's flushes and compactions, which mostly compute |

Each change of `GOMAXPROCS` stops the world, and an idle processor costs wake-ups. So the governor adds the average number of running calls, rounded up
from 0.1, and reacts at once only if the calls would take more than half of the processors. A node on one thread still syncs its log asynchronously.

## The calls

| Work | Blocking call |
| --- | --- |
| Checkpoints | The open, write and sync of each journal, the removal of a database, the sync of a directory |
| Pebble | Each sync and removal, a whole flush or compaction, and a batch of more than 256 rows |
| The log | Its synchronous sync, and the removal of a segment |
| Extents and the cache | Syncs, writeback, direct writes, the removal of an extent, and the last close of a large file |
| Repairs | The sync of a copy or a batch, the removal of a directory |
| The disk probe | Its `O_DSYNC` write and uncached read, which had never asked for a thread |

Reads that miss the page cache are not covered, because most reads hit it and the caller cannot know.

## Measurements

The scenario of that test ran on a quiet machine: three nodes with `--cpus=2` on six vCPUs, 48,000 new forks in 16 shards, and then sessions at 3,600 operations/s
for 42 s. Commit 82693f47 alternated with itself plus this change and [the batches](batched-checkpoints.md). No answer was wrong.

| Each run | Before | After |
| --- | --- | --- |
| Refused operations | 19, 2,000, 0 | **0, 0, 0** |
| Median of the p99 of each second with a checkpoint, ms | 342, 487, 111 | **13, 11, 11** |
| The same for the other seconds | 41, 22, 12 | 10, 11, 10 |
| Push p99 of the whole window, ms | 983, 811, 121 | 35, 82, 19 |
| CPUs of the three node processes during checkpoints | 3.26, 3.71, 3.01 | 2.95, 2.97, 2.98 |
| The same in the other seconds | 2.73, 2.71, 2.11 | 2.63, 2.56, 2.54 |
| Creating and pushing the forks, s | 25.1, 19.9, 18.0 | 18.7, 19.2, 18.0 |
| Then 7 s of saturation with Zipf 0.9, operations/s | 4,495, 5,974, 5,962 | 7,052, 8,329, 7,420 |

The last window probably contains a checkpoint, so it does not show that saturation without one is faster. The host withheld 9.5 vCPU seconds from the first run, and under 1 from the others.

**Each change by itself** was measured only on five cores of a busy machine, with 40,000 forks and 2,200 operations/s. Before, one run had 3,257 refusals. With spare processors
alone, two runs had none, but seconds with a checkpoint still reached a p99 of 900 ms or more. With the batches too, one run had 109, during a garbage collection on one thread.
That build still had the [mistake](../bugs/checkpoint-holds-processors.md) with the published count.

## What remains

- `GOMAXPROCS` cannot change while the collector marks, so calls that begin then get no processor until it ends.
- A trace of a node's return on five contended cores had 26 changes of the count a second, which stopped the world for 2 to 6% of the time. How many were for spare processors is not known.
  A hold of a second would remove most of those, but would make a spare processor permanent in the main job. It was not measured.
