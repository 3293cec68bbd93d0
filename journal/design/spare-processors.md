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
