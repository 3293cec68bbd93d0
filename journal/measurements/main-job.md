# The cost of the main job

## Problem

The target is 40 times the peer's throughput per core, which was expected to be about 2,000 operations/s.
At 338a78e gitfleet reached 1,961, or 510 µs per operation, but the peer did 70, so the ratio was 28. Client connections
were the largest term, at 39%. [measurements-0b2bdf3.md](measurements-0b2bdf3.md#budget-of-one-operation) has the final budget.

The peer varies between guests, from 55 to 72. Beside a peer that did 56 to 58, 338a78e did 1,855 to 1,942, a ratio of
32 to 35, so only the step from there to 49 is gain. Wrong guess: that `--batch-setup` had made the peer faster. On one
guest it did 63.2 with it and 63.4 without.

## Method

On a shared guest, identical runs differ by 10 to 20%, and dividing by the generator's CPU still left 5 to 10%.
**Time-sliced** figures come from up to five clusters on the same 4 vCPUs, each with its own generator. All generators
but one are stopped with SIGSTOP, in turns of 0.3 s. Two identical builds then differed by 0.8%, although one change
varied by several points between experiments.

| Change, by itself | CPU per operation | Outcome |
| --- | --- | --- |
| [Bare descriptors for clients](../design/http-fast-path.md), not time-sliced | About -6% | Kept |
| [The gateway's term confirms a read](../design/term-reports.md) | -3.6% | Kept |
| [Zeros ahead of the log](../design/raft-log.md) | -4.0% | Kept. `/proc/PID/io` now counts a whole large folio for each sync; the device does not write it |
| Timer slack of 1 ms for nodes and workers | -5.5%, twice | Kept. The runtime's monitor thread slept 1.4 times an operation. Median latency at 500 operations/s did not change |
| Timer slack of 0.2 and 0.5 ms; 1 ms for only the monitor thread | -2.6%, -0.3%; -2 to -3% | The last needs a capability |
| One worker a node | -3.4 to -4.5% | The default became half the CPUs |
| `SCHED_BATCH` | -5.8%, -1.7%, -1.1%, on ever later builds | Dropped: a small request could not preempt bulk work |
| One thread a node; also pinned | -2.2%; -4.3% | Dropped: throughput fell by 7 to 9% |
| Pinning each node to its own CPUs | +2.4% | Dropped |
| Profile-guided compilation | +1.9% | Dropped. Wrong guess; presumably cache misses, not calls, are the cost |
| No stack shrinking; `GOGC=1200` | 0%; +5.7% | Dropped |

[worker-cpu.md](../design/worker-cpu.md) has the changes that took the workers from about 120 to 75 µs.

## Trade-offs

Most have only one side built. Where the reason is a share of the profile, that share bounds the gain.

| Trade-off | Built and measured | Not built, and why |
| --- | --- | --- |
| Lazy or eager apply; files or stored images; page sizes; journal modes | See [cold-repositories.md](../design/cold-repositories.md) | Another SQLite driver: SQLite runs only in checkpoints |
| Append-only log or Pebble | The log: 9 µs a record against 80 to 133 in standalone experiments; see [raft-log.md](../design/raft-log.md) | Pebble inside the product: the log is 4% of CPU |
| Shared workers or one actor each | Both: 335 against 414 µs with 300 sessions, one run each; see also [worker-pool.md](../design/worker-pool.md) | |
| Answering v0 for small ref sets | Built; saves one request a fetch. Not measured by itself | |
| Advertisements from the node's cached refs | Built; saves a worker call an operation. Not measured by itself | |
| A stored push as the fetch response | Both: sending it from the leader saves 5.7% of server CPU; see [worker-cpu.md](../design/worker-cpu.md) | For any push: it gives wrong answers |
| Checking only changed tree entries | Both: it saves 14% of worker CPU; see [worker-cpu.md](../design/worker-cpu.md) | |
| Batched frames or gRPC | Frames: 5.6 against 60 µs a call in a standalone experiment; see [transport.md](../design/transport.md) | gRPC inside the product |
| Follower reads for a hot repository | | In `hot-branch` the busiest node uses 1.8 cores, so its CPU is not the limit |

[http-fast-path.md](../design/http-fast-path.md) and [raft-batching.md](../design/raft-batching.md) have the other measured changes.

## One hot repository

See [hot-repository.md](../design/hot-repository.md).

## Open

- One of two runs of `cold` missed the p99 limits.
- One run on a busy guest stalled all writes for 19 s. It did not recur in five minutes of the main job on a quiet one.
- At 338a78e, four of seven long runs had a slowest request of 1.02 to 1.05 s. That matches TCP's SYN retransmission timeout,
  but no packets were captured. It did not occur in three open-loop runs of 60 s with the new accept loop.
