# Large pushes beside small ones

[One limiter](limiter.md) has replaced the controllers of this entry.

## Problem

Eight simultaneous pushes of 150 MiB raised the small-push p99 of other repositories from 10 ms to 217 ms,
with three nodes on 16 vCPUs. The target is 2x. Writeback was paced per file, at two ranges of 2 MiB, and
24 copies were open. A mutex around the writeback alone gave 88 ms.

## Two causes

Fetches never sync and were delayed too. With the data directories on tmpfs, on three vCPUs, push p99 still
rose from 13 to 95 ms. So the copying saturates the Go scheduler, as it does for clones
([clone-pacing.md](clone-pacing.md)), whatever the disk does.

The disk is the second cause. A standalone program synced three logs beside bulk writers, for 1.5 s each on a
shared virtio disk:

| Bulk writers | MB/s | Log sync p50, ms | p99 |
| --- | --: | --: | --: |
| None | | 0.9 | 3.3 |
| 24, each waiting for 2 MiB ranges | 331 | 12 | 187 |
| 3, each waiting for 512 KiB ranges | 1,040 | 2.7 | 7.2 |
| 3, `fdatasync` after 512 KiB | 736 | 1.8 | 4.8 |
| 3, `O_DIRECT` writes of 512 KiB | 825 | 5.6 | 13 |

A short queue cost no throughput, and direct I/O gained nothing.

## Options

One lock per node around the whole write, spools included, addresses both causes: TCP backpressure then
paces the senders, and the indexer reads only what has been written. `bench large-pushes --rounds 1` on a quiet
machine, three nodes on 8 vCPUs, one run each. Push p99 alone was 9 to 15 ms.

| Writeback of each chunk | Pause, as a multiple of the write | Push p99, ms | Slowest large push, s |
| --- | --- | --: | --: |
| No lock | | 328 | 4.8 |
| Range | 0 | 19 | 4.9 |
| Range | 1 | 13 | 7.1 |
| Range | 3 | 10 | 13 |
| Range | Adaptive, 0.5 to 8 | 11 | 16 |
| `fdatasync` | 0 | 15 | 5.4 |
| `fdatasync` | 1 | 14 | 10 |
| `fdatasync` | 3 | 11 | 18 |
| `fdatasync` | Adaptive | 12 | 10 |
| `fdatasync`, of spools too | 0 | 36 | 6.6 |
| `fdatasync`, of spools too | 1 | 15 | 15 |
| `fdatasync`, of spools too | Adaptive | 12 | 11 |

The lock gives most of the gain here. With one vCPU for each node, on a busy machine, it was not enough:
1,262 ms without it, 99 ms with it, and 28 ms with pauses of twice the write. So the pause adapts to the
latency of the node's own small pushes, between 0.5 and 4. That signal includes the CPU and the followers'
disks, which the log's sync time does not. Ranges were kept because they were faster at equal pauses.

The final code took 30 to 39 s for the same pushes on another guest, at a p99 of 1.2 times the baseline. It
also writes a spool back after 10 s, which adds a third to the disk's work; the rest is unexplained. The
controller probably pauses more than the target requires. Raising its latency limit from 1.3 to 1.5 made no
difference that a busy machine could show.

## The indexer

- `SCHED_IDLE` for exclusive workers gave 1,040 ms instead of 1,262 by itself, and nothing on top of the
  pacing. Delta resolution runs after the upload and is not paced, so a worker that indexes for more than
  0.5 s drops to nice 10. That was not measured separately.
- With `delta-chain`, pacing alone gave 50 ms instead of 512, because spill files started their writeback in
  4 MiB ranges without waiting. With one range of 256 KiB in flight per buffer, it is 17 ms.
- Paced transfers hold their buffers while they wait, so they have their own quota. Otherwise cache fills for
  clones would queue behind them.
