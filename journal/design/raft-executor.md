# The Raft executor and its lanes

## Problem

All groups of a node share one executor, so its share of the CPU bounds the cores that a node can use. Production machines have 32 or 64.

| Share of a node's profile, with three nodes and 8,192 shards | Ceiling |
|---|---|
| 4.6% with plain git, on a quiet 32-core machine | About 22 cores. With 48 shards it was estimated at 35 |
| 9.5% with `--pool-connections`, as through a proxy, on a busy machine | About 11 cores |

## Invariant

The inputs, log records and messages of each replica have the order that one thread would give them. A lane changes only itself and its steady replicas. Nothing changes the node while
lanes run. An acknowledgment is still released only by a sync that covers its record. Neither the log's format nor the wire's changes, so nodes with and without lanes work together.

What else reads this state: ticks, heartbeats, checkpoints, truncation, snapshots, reports and changes of membership. All of them run after the queued tasks, outside any lane.

## Options

| Option | Verdict |
|---|---|
| Send outside the executor | Not built. That was the first guess, from a lightly loaded node. At saturation writes are 0.3 of the 4.6 points, because a busy connection has its own writer |
| Less work for each message | Not built. No part dominates: `Ready` and its handling take 1.6 points, `Step` 0.9 and allocation 0.5. Each entry finds its group out of the cache |
| Several cores and logs, with `shard % count` choosing one | Not built. Both ends of a batch need the same count, so small nodes would send that many heartbeats and syncs |
| Partitions with executors of their own | Not built. The order of batches, which the stale-disk rule needs, would span threads, and each partition would send its own small batches |
| Only the library's `Step` and `Ready` in parallel | Not built. They are half of the work |
| A queue for each replica, filled after the executor has checked that it is steady | Built first. That check is the first touch of the replica, so the cache misses stayed serial: 12 s beside 21 s in lanes, without heartbeats |
| **A queue for each of 32 lanes, chosen by the shard** | Chosen. The executor only decodes and appends. The same figures were about 5 s and 22 s |

The executor remains the only owner of the node. It divides a batch among goroutines only from 64 tasks on, which means that it is behind, and takes lanes itself, so it never waits for the scheduler.
A small node runs the same code on one goroutine. At first only nodes with six CPUs had lanes, but the fault tests use two, and would never have run them.

The simulation runs up to two lanes in reverse order. A lane that looks up a peer, wakes a replica, or changes a leader or a membership panics, so the simulation finds a data race without threads. It found one in
4 of 300 histories that I had missed by reading: completing a read can send a confirmed report. A leader that owes one is now not steady. Then 3,300 histories passed.

## Measured

`BenchmarkManyGroups` has three nodes in one process, 4,096 groups, 2,048 callers and logs in memory. These are three alternating runs on a quiet 32-core machine.

| | Without lanes | With lanes |
|---|---|---|
| Proposals a second | 41,598, 54,853, 51,982 | 72,233, 91,411, 86,560 |
| CPU for each, µs | 121, 87, 92 | 119, 101, 106 |

That is **1.67 times**, which puts the ceilings near 36 cores with plain git and 18 through proxies. **So the ceiling is higher, and still below 32 cores through proxies.** One such machine cannot load
a replicated node that far, so those two figures remain estimates.

One node with 2,000 sessions and plain git took 784, 767 and 717 µs for an operation on 4 cores, and 837, 834 and 872 on 16, in windows of 6 s. The medians differ by **1.09 times**, and the worst pair by 1.22.
The target is 1.15. Before the lanes, one run gave 1.13. A single node replicates nothing, so it understates the executor's work. Connections already have [several acceptors](acceptors.md).

## What stands in the way

In a profile of the benchmark on a busy machine, ticks and heartbeats were about three quarters of the serial time. Each awake group costs a claim and a support every 300 ms, and about four walks of the library's
map of followers. That is bounded by the number of groups, but it stops the lanes for milliseconds. Claims and supports of steady replicas could be tasks too. The quiet machine was not profiled.
