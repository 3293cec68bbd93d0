# Large packs as files

## Problem

A 600 MB push must reach three disks while the client is still uploading, be indexed in a
128 MB cgroup, and later be read by any node. The first design stored every pack as 256 KB
rows of the repository's SQLite database.

## Rows against files

Writing 600 MB with a final sync, then reading it from the page cache, on a 32-vCPU KVM
guest with a virtio disk and ext4 without a journal. The SQLite figures are medians from an
earlier standalone experiment. The file figures are ranges of three alternating runs while
other work shared the disk.

| | Write MB/s | Write CPU µs/MB | Read MB/s | Slowest concurrent 4 KB fdatasync |
| --- | --- | --- | --- | --- |
| SQLite rows, no journal | 494 | 2,160 | 1,686 | not measured |
| SQLite rows, WAL | 180 | not measured | 1,544 | not measured |
| Checksummed file, one sync at the end | 1,100-1,479 | 555-924 | 6,816-9,472 | 41-60 ms |
| Checksummed file, writeback every 2 MB (kept) | 201-1,333 | 880-6,237 | 6,919-10,268 | 4.7-6.2 ms |

File reads include the checksum. Files also need no worker to serve them, can be mapped,
free their space on unlink, and leave the database small enough to copy whole. Packs of at
most 256 KB stayed rows; [chunked-rows.md](chunked-rows.md) later raised that limit.

Paced writeback is slower and varies more (the 201 MB/s run was the first). It is kept
because one unpaced sync delays the Raft log by a small push's whole 50 ms latency budget.

## Transfer

The gateway writes an upload to a spool, and each replica pulls complete 512 KB chunks as
they appear. The owner's worker reads the growing copy. The writer's checksum is checked by
the sender and by the receiver.

- `BenchmarkPull_threeReplicas` (600 MB, spool and three synced copies on one disk):
  1.7-2.9 s; an earlier series took 2.4-6.5 s.
- A replica whose spool has gone continues from another replica's copy. A failed copy
  between replicas can be resumed for a minute.
- A replica refuses a damaged chunk and repairs it in the background. Waiting for the repair
  would deadlock two replicas that need each other.
- A writer holds `flock` on its temporary file, so the node finds the files of killed
  workers without tracking them.

Wrong guess: 44 MB of chunk buffers would keep a node's growth under 64 MB. With three
stores in one process, 192 concurrent pulls grew RSS by 131-145 MB, and with 18 MB of
buffers by 97-107 MB. Eight uploads (24 pulls) grow it by 41-46 MB. Each stream also has
TLS and socket buffers, so the bound depends on the admission limit for large pushes.

Later work is in [large-push-pacing.md](large-push-pacing.md) and [extent-integrity.md](extent-integrity.md).
