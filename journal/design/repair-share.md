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

Eight moves were running throughout, so the planner's budget was not the limit.

## The design

| Change | Reason |
|---|---|
| Copying and verifying replicas has up to 16% of a node's CPUs, and the elastic tokens that nobody waits for | A shard lacks a copy meanwhile, and a repair may cost more latency than a clone: its limit is a p99 of 50 ms, where sessions have 14 to 19 |
| That share halves in each window in which goroutines wait more than 1 ms for a processor, down to 2.5% | The same signal shrinks the gateway, which then refuses. A fixed share of 25% caused refusals |
| A file whose pages equal those of a new database is verified without SQLite | Most repositories have only a journal. The comparison is exact, and a test compares both checks on damaged files |
| Batches buffer 1 MiB in memory, and one at a time writes and syncs it | The bound of 4 MiB was for each batch. The limiter served up to 24 batches in turn, so they all synced at about the same moment |

Every file is still verified against the catalog before it is written, and is synced before the catalog is stored.
