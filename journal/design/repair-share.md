# The repair's share of a node

## The problem

[Streamed repair](streamed-repair.md) copied 7,300 replicas a second without load, but 2,066 beside sessions and 1,800 on real machines.

The limiter was the bottleneck. It keeps elastic work from raising the latency of small requests by more than half, and under steady
sessions it stayed at or near its minimum of 2.5% of a node's CPUs. A file was charged 228 µs at its receiver and 48 µs at its source.

| Run | The minimum allows, replicas/s | Measured |
|---|--:|--:|
| Two receivers with 8 CPUs each | 1,750 | 1,800 |
| Three nodes with 2 CPUs each | 540 | 677 |
| Three nodes with 4 CPUs each, whose limit averaged 0.19 CPUs instead of 0.1 | 1,090 | 1,605 |

In the second, eight moves were running throughout, so the planner's budget was not the limit.

## The design

| Change | Reason |
|---|---|
| Copying and verifying replicas has up to 16% of a node's CPUs, and the elastic tokens that nobody waits for | A shard lacks a copy meanwhile, and a repair may cost more latency than a clone: its limit is a p99 of 50 ms, where sessions have 14 to 19 |
| That share halves in each window in which goroutines wait more than 1 ms for a processor, down to 2.5% | The same signal shrinks the gateway, which then refuses. A run with a fixed share of 25% had refusals |
| A file whose pages equal those of a new database is verified without SQLite | Most repositories have only a journal, and now take 3 µs instead of about 110. The comparison is exact, and a test compares both checks on damaged files |
| Batches buffer 1 MiB in memory, and one at a time writes and syncs it | The bound of 4 MiB was for each batch. The limiter served up to 24 batches in turn, so they all synced at about the same moment |

Every file is still verified against the catalog before it is written, and is synced before the catalog is stored.

## Measurements

Four nodes with 4 CPUs each shared 16 vCPUs and one disk. The runs alternated on one growing data directory, with a grace period of 10 s and without
the restart phase. The lost node had 67,000 to 93,000 replicas. The host withheld about one vCPU, and 7.7 in the first run before the changes.
Sessions ran at 8,000 to 9,100 operations/s, but at 2,600 and 4,400 in the first pair. The changes were measured only together.

| | Before | After | Target |
|---|--:|--:|--:|
| Repair, replicas/s | 2,487; 2,062; 1,954 | 7,064; 7,645; 6,635 | 10,000 |
| Sessions' p50 meanwhile, ms | 17.4; 5.8; 6.1 | 16.6; 12.8; 10.6 | |
| Sessions' p99 meanwhile, ms | 118; 377; 410 | 688; 225; 217 | 50 |
| Return until balanced, s | 41; 48; 55 | 11; 13; 25 | |
| Sessions' p99 meanwhile, ms | 307; 100; 352 | 78; 303; 655 | 50 |
| [Refused](../bugs/refusals-during-return.md), including the removal of files afterwards | 0; 0; 0 | 0; 939; 842 | 0 |

Each row below is one run with 129,000 to 143,000 replicas, of a prototype whose share did not yield.

| Share, and bytes for each sync | Replicas/s | p50; p99, ms | Refused during the repair |
|---|--:|--:|--:|
| None, as before | 1,605 | 9.3; 307 | 796 |
| 12.5%, 1 MiB | 9,334 | 6.2; 72 | 0 |
| 25%, 4 MiB | 12,688 | 84; 647 | 2,664 |

## The limit

A replica costs about 180 µs of CPU: 134 at its receiver, of which creating the file is 60, 25 at its source, and 19 in the scan. So 10,000 a second
need 1.8 CPUs. The three surviving node processes use about 6.9 for the sessions, and saturate between 8 and 9 in total; the sessions alone did so at 8.1 to 8.4.
That leaves 1.2 to 1.5 CPUs, or 7,000 to 8,000 replicas a second, and a node near saturation has a long tail. The disk was not the limit: it wrote
360 MB/s, and a sync of the log took 1.3 to 1.6 ms on average.

Both targets together therefore need more than three survivors of 4 CPUs, or fewer files. `tar` reaches its rate without sessions, TLS or verification.
