# The cost of the main job

## Problem

The target is 40 times the peer's throughput per core, which was expected to be about 2,000 operations/s.
gitfleet reaches 1,961. But the peer does 70 on a quiet guest, not the assumed 50, so the ratio is 28. Reaching
40 needs 357 µs per operation instead of 510. [performance.md](../docs/performance.md) has the budget. Its
largest term is client connections, at 39%; all Git work in the workers is 18%.

## Trade-offs

Most have only one side built. Where the reason is a share of the profile, that share bounds the gain.

| Trade-off | Built and measured | Not built, and why |
| --- | --- | --- |
| Lazy or eager apply on followers | Lazy: in one run a node updated 831 databases for 271,000 pushes | Eager: it would update one for every push |
| Files or stored images for small databases | Files; see [repository-database.md](repository-database.md) | Images: no time. They matter for uniform traffic, where loading databases was 39% of a worker's CPU and opening SQLite alone 22% |
| Append-only log or Pebble | The log: 9 µs a record against 80 to 133 in standalone experiments; see [raft-log.md](raft-log.md) | Pebble inside the product: the log is 4% of CPU |
| SQLite driver, page size, journal mode | One driver, and files replaced without a journal | Other drivers and page sizes: SQLite runs only in checkpoints and activations |
| Shared workers or one actor each | Both: 551 against 696 µs with 300 sessions, one run side by side; see also [worker-pool.md](worker-pool.md) | |
| Answering v0 for small ref sets | Built; saves one request a fetch. Not measured by itself | |
| Advertisements from the node's cached refs | Built; saves a worker call an operation. Not measured by itself | |
| A stored push as the fetch response | Both: sending it from the leader saves 5.7% of server CPU; see [worker-cpu.md](worker-cpu.md) | For any push: it gives wrong answers |
| Checking only changed tree entries | Both: it saves 14% of worker CPU; see [worker-cpu.md](worker-cpu.md) | |
| Batched frames or gRPC | Frames: 5.6 against 60 µs a call in a standalone experiment; see [transport.md](transport.md) | gRPC inside the product |
| Follower reads for a hot repository | | In `hot-branch` the busiest node uses 1.8 cores, so its CPU is not the limit |

[http-fast-path.md](http-fast-path.md) and [raft-batching.md](raft-batching.md) have the other measured changes.

## One thread a node

Thread wake-ups lead the kernel's profile, so three nodes on 3 vCPUs were tried with `--cpus 1`. That was a wrong
guess: 733 and 657 µs per operation, against 649 and 588 for the default beside it.

## One hot repository

See [hot-repository.md](hot-repository.md).

## Open

- Uniform traffic is the largest gap: 2,620 µs per operation with 1 repository in 15 in memory. That run was not
  profiled, and checkpoints left by its setup may be part of it. In a profile at 1 in 7, 58% of the operations
  activated an actor, workers used 47% of the CPU instead of 24%, and Pebble lookups were 12% of a node's.
- Skipping the second ReadIndex of a fetch was not tried.
- One run on a busy guest stalled all writes for 19 s. It did not recur in five minutes of the main job on a quiet one.
- Four of seven long runs had a slowest request of 1.02 to 1.05 s. That matches TCP's SYN retransmission timeout,
  but no packets were captured.
