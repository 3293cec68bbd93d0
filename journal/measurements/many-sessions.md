# The cost of many live sessions

## Problem

An operation of the main job cost 270 to 460 µs more with 30,000 live sessions than with 1,500, and that had not been profiled.

## Method

Four nodes shared four vCPUs of a busy guest, with client TLS, at saturation. They had 500 sessions, or 10,000, which is the
2,500 for each core of the full scenario. `perf record -g` sampled nodes and workers, with their time in the kernel, at 997 Hz.
The speed of the guest varied by a third, so samples are scaled such that X25519, whose work is constant, takes 110 µs.

## Profile of e6fe616

| µs for each operation | 500 sessions | 10,000, first 35 s | 10,000, after 80 s |
| --- | --: | --: | --: |
| Node: TLS handshake | 259 | 267 | 269 |
| Node: the rest of a client's connection | 312 | 322 | 315 |
| Node: calls, Raft and the log | 251 | 301 | 252 |
| Node: checkpoints | 0 | 23 | 29 |
| Node: scheduler, collector and the rest | 123 | 129 | 141 |
| Workers: checkpoints, with SQLite | 0 | 40 and more | 55 |
| Workers: pushes, activations, collector and wake-ups | 91 | Up to 244 | 138 |
| **Sum** | **1,036** | **1,326** | **1,199** |

So the extra cost has two parts. About 130 µs end within a minute after the set-up, which is where the earlier windows of 4 s lay.
The set-up visits each session once, so its actors have been evicted, and the pool of workers has not grown yet.
About 160 µs last, and checkpoints are half of them.

Wrong guess: that evictions dominate. Once the pool has grown, all actors are resident, and finding or loading them takes 3 µs.

## A journal that holds a session

A session pushes 125 KB of effects, and a database's journal held 64 KiB. So each of three replicas copied the file and updated
its tables through SQLite once or twice for every session, although most sessions are deleted soon afterwards. From cluster version 5 the
journal holds 256 KiB, and a typical session only ever appends.

The invariant is unchanged: a reader sees every frame that a writer has synced. A node of version 4 reads only 64 KiB, and
receives files through snapshots and repair, so writers keep that limit until the cluster is at version 5. Readers always accept the larger one.
Activations, ref events, verification, pruning, erasure, backups and salvage all use that one reader. An activation now charges the
journal to its call's memory account.

A checkpoint of at most 32 databases used to create them through SQLite. With 8,192 shards nearly every checkpoint is that small, so the
allowance now belongs to the node: 32 at once and one a second. That change was not measured, because local clusters have 16 shards a node.

## Absent catalog rows

Each push asked twice whether its token has push records. The row is usually absent, and only absent revocations were cached, so both
questions went to Pebble once a checkpoint had created tables there. That took 18 µs an operation, and moved the push advertisement
off the goroutine that had received it. The absence is now cached. The cache also no longer reorders its entries on a hit.

## Growing the pool of workers

The pool added one worker whenever its newest one evicted an actor. That worker receives only its share of the pushes, so with 19 workers it needed over half a
minute to fill, and every step took longer than the one before. In [the run at full size](full-size-main-job.md), nodes had reached 19 of the 64 workers
that their memory allowed, and still reloaded an actor for nearly every push. The wrong guess there was that the limit was too low.

The pool now doubles. Any excess is not wasted, because the object cache borrows what actors leave unused. A third of the workers stop once the
newest has been under 40% full for three minutes, which is the time that a slow session needs to arrive in it.

Not built: a table in the node that assigns each new actor to the emptiest worker. No actor would ever move, but the node would have to
follow every eviction.

## Result

**The required 1.3 times 06eae7c has not been shown.**

On a quiet 32-core machine, 06eae7c and d629629 ran side by side, each with 10 nodes on 10 vCPUs, 25,000 sessions and a window of 45 s. They swapped CPUs between runs.

| | 06eae7c | d629629 |
| --- | --- | --- |
| Operations/s per core at saturation | 772, 760, 816 | 735, 813, 789 |
| Activations for an operation | 0.11, 0.10, 0.10 | 0.05, 0.05, 0.05 |
| Seconds for the whole run, mostly the set-up's pushes | 271, 248, 248 | 234, 200, 206 |

That is 1.02 times by medians, but the method was wrong. The newer commit finished its set-up 40 s earlier, so its window ran beside a saturated cluster
on the same cores' other threads and the same disk, and the window of 06eae7c mostly beside an idle one. Clusters that share a machine need `--start-at`.

In the following single runs, clusters of three nodes with client TLS shared four vCPUs of a busy guest, in the same window. The newer code has all changes above.

| µs for an operation | 06eae7c, 48 shards | Newer, 48 shards | Newer, 8,192 shards |
| --- | --: | --: | --: |
| 150 sessions, 500 operations/s, 30 s | 2,071 | 1,827 | 1,997 |
| 6,000 sessions, 600 operations/s, 200 s | 1,598 | | 1,532 |
| 5,000 sessions, both clusters at saturation, 150 s | 1,707 | 1,349 | |

At saturation that is 1.27 times the operations per core, and push p99 fell from 184 to 145 ms. But 8,192 shards on three lightly loaded nodes cost 9%. In a profile, marking the heap took six times as long with them.

Without any extra cost for many sessions, an operation takes about 1,040 µs in the profile above. The handshake in crypto/tls has 259 of them, the
sockets of clients about 130, and calls, Raft and the log 251. No function of this project outside the workers exceeds 1%.

## Messages between nodes

These are counted from the code, for a gateway that holds no replica of the shard. A call is two messages.

| Operation | Share | Calls to the owner | Term reports | Messages, without Raft |
| --- | --: | --- | --: | --: |
| Empty fetch | 36% | Capabilities, `ls-refs` | 1 | 6 |
| Fetch, clone | 37% | Capabilities, `ls-refs`, `fetch` | 2 | 10 |
| Push | 27% | Advertisement, push | 1 | 6 |

That is 7.5 for an operation. **None was removed.**

| Candidate | Messages saved | Why it stays |
| --- | --: | --- |
| Capabilities from a cache in the gateway, as the proxy has | 1.5, or [2% of CPU](../design/client-path.md) | A node would answer a revoked token with 200, and git would report a deleted repository as a protocol error. The owner also refuses overload at that call. A session visits each of 60 gateways only twice, so a third would miss |
| Refs with the capabilities | 1.5 | A pooling proxy that adds no header can deliver another command's `ls-refs` on that connection |
| No term report for `fetch` | 0.7 | A deposed owner would serve objects to a revoked token |
| No term report for the push advertisement | 0.5 | The same for refs, and git could call a stale branch up to date |
| Gateway to follower to owner to gateway | 1.4 | It adds half a round trip to every read, and a slow follower to its path |

## Three plain nodes, by release

`session --sessions 512 --zipf 0.9 --clients 64 --batch-setup --commits 50 --duration 8s` ran once for each release, on three vCPUs of a busy guest.
The generator's CPU time shows how much the guest varied.

| | 0b2bdf3 | 679e562 | 5c1499f | 06eae7c | e6fe616 |
| --- | --: | --: | --: | --: | --: |
| Server CPU for an operation, µs | 430 | 550 | 519 | 678 | 614 |
| Generator's, µs | 301 | 310 | 307 | 383 | 348 |
| Fetch p99, ms | 27 | 35 | 32 | 58 | 36 |

Most of the loss came with 679e562, which gave up [the parser and poller for plain connections](../design/http-fast-path.md). A fetch has also gained a request,
since it is answered in protocol v2. **The 0.70 times 0b2bdf3 has not been won back.** The limiter's own code is under 1% of the profile above. Its waits
are the likely cause of the fetch p99 on a larger cluster, because the busiest of these sessions exceed a repository's tenth of a CPU, but that was not tested.

Side by side at 1,500 operations/s, 0b2bdf3 and bb04acd both took 880 µs, but the newer one had twice the median latency and a p99 of 143 ms against 42. With the cores to itself, its fetch p99 was 37 and 16 ms against 13 and 12. The cause was not found.
Alone at saturation they took 419, 417 and 466 µs against 575, 652 and 628. The profiles of the last pair, in which the generator also became 20% dearer, show where:

| µs for an operation | 0b2bdf3 | bb04acd |
| --- | --: | --: |
| Clients' connections and handlers | 160 | 286 |
| Calls and messages between nodes | 118 | 144 |
| Workers | 87 | 108 |
| The rest | 87 | 91 |

Only the first row grew by more than the generator did. It holds the additional request of protocol v2 and the runtime's poller, and no check in it exceeds 10 µs.

## What 8,192 shards cost

Two clusters of three nodes shared four vCPUs, with 600 sessions, client TLS and 900 operations/s each. Over the whole window of 45 s, an operation took 1,493 µs with 48 shards and 1,601 with 8,192.
A profile of 25 s within it showed a difference of only 2.4%. The rest is probably the first use of the larger heap's pages, and one forced collection for a heap profile.

| Difference in the profile, µs | | Change |
| --- | --: | --- |
| Marking | 18 | [More headroom](../design/heap-headroom.md), which only a busy node gets |
| Checkpoints that share no sync of the catalog | 8 | None |
| Lookups by shard in `sync.Map` | 6 | `model.ShardTable` |
| Ticks | 3 | None |

The first checkpoint of a shard finds no directory, and left its first database to a worker and SQLite. With 2,048 replicas on a node, that was half of the databases written in the
first minutes. The node now creates the directory. Writing databases fell from 29.5 to 22.4 µs an operation, in one profile each.

Forwarding the outbox had no visible share. The replicas of a feed's shard keep its events decoded until their checkpoint, which was 29% of one node's live objects, and is bounded
only by the feed's 256 MiB. An earlier checkpoint would free them, but would write rows that now expire in memory, so it was not built.
