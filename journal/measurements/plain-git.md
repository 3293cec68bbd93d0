# What stands between plain git and 1.3 times

## Problem

With 30,000 sessions and client TLS, an operation takes [1,236 µs](release-comparisons.md), and 1.3 times the rate of 06eae7c needs 1,077. Small changes had gained
little, so each structural change was first measured as a prototype. **None was kept, and the target is still missed.** A later profile found
[a gain of 1.12 times at half load](../design/thread-count.md#checkpoints-of-8192-shards-held-all-threads), and none at saturation.

## Method

The variants were switches in one build of 6721651, which changed in random order every 0.5 s. Twelve nodes with 8,192 shards had 12 vCPUs of a quiet 32-core machine, with
5,000 sessions and 256 clients, at saturation. CPU time includes the workers. Each variant ran for about 3.6 s in each of three runs. The standard error of a mean of three is about
2%, so **only the two upper bounds show a clear gain.**

## Each change by itself

| µs for an operation | Each run | Mean against the first row | Outcome |
| --- | --- | --: | --- |
| **First series,** unchanged | 1,364, 1,354, 1,320 | | |
| No term report, as with a lease | 1,306, 1,239, 1,253 | -5.9% | An upper bound. It is unsafe |
| The capabilities of protocol v2 without the owner | 1,289, 1,267, 1,256 | -5.6% | An upper bound. `info/refs` would answer a revoked token or a deleted repository with 200 |
| The log always syncs asynchronously | 1,314, 1,300, 1,262 | -4.0% | The second series did not repeat it |
| The runtime's monitor thread sleeps 1 ms longer | 1,321, 1,294, 1,287 | -3.4% | The same |
| 16 ms between the log's syncs instead of 8 | 1,371, 1,324, 1,310 | -0.8% | No gain |
| Always one thread | 1,416, 1,293, 1,395 | +1.6% | It also completed 12% fewer operations |
| Always all threads | 1,369, 1,362, 1,294 | -0.3% | No gain |
| `SCHED_BATCH` for nodes and workers | 1,345, 1,368, 1,360 | +0.9% | No gain |

| µs for an operation | Each run | Mean against the first row | Writes to peers for an operation |
| --- | --- | --: | --: |
| **Second series,** unchanged | 1,298, 1,100, 1,086 | | 5.3 |
| Every sender writes its own frame | 1,336, 1,156, 1,099 | +3.1% | 7.6 |
| Under a backlog, one goroutine writes to all peers every 1 ms | 1,266, 1,072, 1,095 | -1.5% | 4.1 |
| Every 2 ms | 1,250, 1,151, 1,091 | +0.2% | 3.7 |
| Every 4 ms | 1,381, 1,191, 1,142 | +6.6% | 3.6 |
| Every 3 ms, with or without a backlog | 1,292, 1,147, 1,123 | +2.2% | 3.0 |
| Asynchronous syncs | 1,317, 1,090, 1,067 | -0.3%, and 16 µs more in kernel threads | 5.4 |
| The slower monitor thread | 1,279, 1,139, 1,087 | +0.6% | 5.3 |
| Both | 1,274, 1,081, 1,045 | -2.4%, and 16 µs more in kernel threads | 5.5 |

Wrong guess: that frames which wait for each other would save most of the cost of messages. Nearly halving the writes saved nothing. Presumably a request that waits in a send
queue is missing from a run queue, so each wake-up of a node finds less work. A call costs 70 to 100 µs by the first two bounds, and a write about 15.

An operation makes 0.91 calls for advertisements, 0.99 for `ls-refs` and `fetch`, 0.25 for pushes and 1.13 for term reports to other nodes. It also sends 1.2 Raft messages, calls
a worker 0.3 times and syncs the log 0.13 times. No other call exceeds 0.03.

## The monitor thread

Every ordinary system call after an idle moment makes Go's monitor thread poll every 70 µs. At saturation that thread uses only 10 µs an operation. At 4,500 operations/s, a timer slack of 1 ms for it alone gave
1,721 µs against 1,815, in one run from which the host withheld 159 vCPU seconds. A slack of 0.25 or 0.5 ms for all threads gave 1,775 and 1,801.

It was not built. Only the thread itself, or a process with `CAP_SYS_NICE`, can set its slack, so the program would have to wrap `pthread_create` and rely on the order in which the runtime starts threads. A blocked system call would
also keep its processor for 1 to 2 ms, and the effect of that on requests during a checkpoint was not measured. **It is the best lead for half load.**

## What 30,000 sessions add

The one run at that size was disturbed by its host, so these are counts from one node with 2,500 sessions on a busy guest. Workers loaded 28 pack entries for an operation just after the setup, 15 after about
14 operations of each session, and 3.6 in the end. With 5,000 sessions on 12 nodes they load 1.8. The window of the comparison covers about the 6th to the 36th operation of each session, so it includes part of that decline, which has two causes:

- The setup pushes many commits at once, so each session's first fetch goes to its actor.
- The pool doubles from four workers to eight during the window, which moves half of the actors.

| Option | Outcome |
| --- | --- |
| A push of several commits caches only the trees of the newest | No change in two clusters side by side: 25.9 entries for an operation against 25.4, and 898 µs against 902. Presumably the first fetches displace the trees anyway. Dropped |
| The pool doubles when two thirds full | Not built. It would only move the same work before the window |

## Not built

| Idea | Reason |
| --- | --- |
| `ls-refs` reuses the confirmation of the capabilities on its connection | A pooling proxy can deliver another command's request there. Git echoes only the presence of two capabilities, which cannot identify a command |
| Every response of a follower confirms all of its terms, by a counter of their changes | At full size a node wins an election every 2 s, and a gateway uses a route every 15 s, so the counter would nearly always differ |
| A cache of object formats in each gateway, for the capabilities | A session visits each of 12 gateways two or three times in the window, so it would save about half of the 5.6%. Git would report a deleted repository as a protocol error |
| Fewer allocations | Of the 78 KB that nodes allocate for an operation, about half are in crypto/tls. The largest sites of this project have 3.5, 1.6, 1.4 and 1.4 KB, and none has 0.3% of the CPU time |

## Where the time goes

`perf record -g` sampled 12 nodes and their workers on 12 vCPUs of a quiet machine, with 30,000 sessions. Each column pair is one run, with windows of 20 s at saturation and at 3,800 operations/s. Samples are
scaled to the window's CPU time, and include the kernel. The first window began 20 s after the setup, so it has [the cost of first fetches](#what-30000-sessions-add), and its ratio to 06eae7c is only 1.02.

| µs for an operation, by goroutine | 6b3df79, saturation | Half load | With 192 shards, saturation | Half load | 06eae7c, saturation | Half load |
| --- | --: | --: | --: | --: | --: | --: |
| A client's handshake | 323 | 339 | 326 | 308 | 385 | 371 |
| Its requests, with the calls that they send | 264 | 385 | 271 | 338 | 252 | 328 |
| Waiting for its input, and closing | 63 | 74 | 65 | 61 | 61 | 62 |
| Reading from peers, and their handlers | 184 | 376 | 163 | 279 | 163 | 282 |
| Batched writes to peers | 100 | 2 | 107 | 2 | 104 | 2 |
| The scheduler and poller | 43 | 172 | 43 | 106 | 42 | 101 |
| The log's syncs | 32 | 83 | 30 | 64 | 27 | 59 |
| Marking | 25 | 35 | 20 | 18 | 28 | 33 |
| Other goroutines and the monitor thread | 136 | 207 | 142 | 194 | 136 | 188 |
| Workers | 235 | 233 | 230 | 220 | 236 | 237 |
| **Sum** | **1,405** | **1,906** | **1,397** | **1,590** | **1,434** | **1,663** |
| Of that in nodes: X25519 and the signature | 186 | 188 | 186 | 176 | 226 | 211 |
| `sendto` | 153 | 249 | 152 | 239 | 148 | 234 |
| `futex` | 8 | 77 | 8 | 22 | 7 | 19 |
| Allocation | 83 | 115 | 84 | 86 | 87 | 91 |
| Of that in workers: loading delta chains | 84 | 64 | 80 | 62 | 79 | 58 |

- **The shard count costs nothing at saturation.** At half load it cost 20%, mostly because it kept the nodes from using one thread. That is fixed.
- **Only the handshakes are much cheaper than in 06eae7c,** by a push's second connection. With the same shard count, the other rows except marking differ by about a tenth at most.
- **Half load pays for wake-ups.** With 192 shards, the nodes slept 9 times for an operation instead of about twice. Each message is then a write of its own, which usually wakes an idle vCPU.
- Outside the kernel and cryptography, the functions with the most time of their own are `memmove`, the allocator and the workers' zlib decoder, with at most 25 µs each.

### Floors

This is an earlier estimate. The shares are from `perf record -g` of five nodes and their workers, with 4,000 sessions and 1,024 shards, on a guest whose host withheld much CPU time. That inflates whatever misses
the caches, so the public-key operations have [their earlier figure](../design/client-path.md#what-is-left), the monitor thread has the one above, and the other rows share the rest of 1,236 µs. The floors are estimates too, and assume that clients reach the owner directly.

| µs for an operation | Now | Floor | What stands in the way |
| --- | --: | --: | --- |
| X25519 and the signature | 180 | 180 | crypto/tls |
| The rest of the handshake | 86 | 86 | crypto/tls |
| System calls on clients' sockets | 87 | 87 | Git's connection and its 3.4 requests |
| Routing and calls, with their sockets | 170 | 30 | 3.3 calls, each of which carries a check |
| Workers | 152 | 65 | Cold caches, and the blobs' delta chains |
| HTTP, TLS records, tokens and admission | 145 | 37 | Many functions, each repeated for 3.4 requests |
| Raft and applying | 97 | 25 | Three replicas |
| The owner | 87 | 25 | Lookups that miss the processor's caches |
| Scheduler and monitor thread | 74 | 25 | No number of threads changed the total |
| Checkpoints and other background work | 55 | 7 | A file and a sync for each repository on each replica |
| The log | 47 | 13 | A longer interval gained nothing |
| Garbage collection | 33 | 8 | |
| Sending packs | 23 | 23 | |
| **Sum** | **1,236** | **611** | Allocation is 9%, spread over the rows |

The missing 159 µs are 13%. Both unsafe bounds together are 11.5%, and every safe change above is within the error. So 1.3 times needs either fewer checks at the owner, or clients that
connect to the owner, as [the proxy](../design/proxy.md) does.

## Three plain nodes

With `bench session`, plain HTTP and uneven traffic, an operation took 506 µs where release 0b2bdf3 took 351. **The loss has not been won back.** Almost half of it is the price of two checks, and the rest has no single source.

### Switches on a quiet machine

Four clusters of three nodes ran side by side on a 32-core machine, each with four vCPUs and a generator on four others. The variants took random positions in each of six rounds. The command was
`session --cluster-shards 48 --sessions 500 --commits 50 --batch-setup --warmup 3s --duration 10s --seed 7`. The host withheld 87 to 178 vCPU seconds from each round of 46 s. No operation failed or was refused.

| µs for an operation | Each round | Median | Median fetch p99, ms |
| --- | --- | --: | --: |
| 0b2bdf3 | 528, 448, 437, 436, 462, 424 | 443 | 42 |
| b552898 | 700, 672, 683, 644, 675, 662 | 674 | 61 |
| With the five [small changes](#small-changes), as in all further rows | 708, 696, 673, 650, 679, 639 | 676 | 62 |
| No wait for a busy repository | 707, 680, 692, 658, 664, 649 | 672 | 63 |
| Always all threads | 796, 721, 692, 660, 677, 675 | 685 | 69 |
| Protocol v0 for every fetch | 629, 593, 580, 573, 590, 597 | 592 | 54 |
| Those three together | 692, 611, 570, 552, 604, 567 | 587 | 53 |
| The same without term reports | 668, 591, 552, 547, 569, 570 | 570 | 57 |

Of the 233 µs, about 85 are the request and the call that [protocol v2](../design/valid-packs.md#protocol-v2) adds to a fetch. Release 0b2bdf3 answered in v0, which lost tags. Term reports cost about 18, which is
near the error. Wrong guess: the limiter's wait explains neither the CPU time nor the p99. That leaves about 125 µs with the same protocol.

### Differential profile

Three clusters of three nodes shared four vCPUs for the same 32 s, each with 200 sessions at 300 operations/s, and `perf record -g` sampled their nodes and workers. This is one run on a guest whose host withheld about a third of its CPU
time, at a rate at which caches are cold. Rows without a relevant change differ by up to 20% between the last two columns. Both of those speak protocol v2.

| Sampled µs for an operation | 0b2bdf3 | 6721651 | With LFS, narrow tokens and feed partitions |
| --- | --: | --: | --: |
| The HTTP server and clients' sockets | 105 | 182 | 174 |
| The owner | 43 | 105 | 98 |
| Git handlers | 22 | 51 | 48 |
| Workers | 87 | 125 | 113 |
| Admission and the limiter at the gateway | 7 | 28 | 26 |
| Routing and calls | 145 | 176 | 160 |
| Tokens | 10 | 21 | 21 |
| Raft and applying | 71 | 82 | 81 |
| The runtime's scheduler, collector and monitor thread | 130 | 148 | 134 |
| The log's syncs | 39 | 39 | 31 |
| Other work, such as scrubs and health probes | 27 | 49 | 45 |
| **Sum** | **686** | **1,006** | **930** |

**The three new features add nothing that this profile can show.** In a profile with client TLS, LFS has no visible function, and the feed's outbox and the usage counters take about 3 µs of 1,200.

The HTTP server and the owner have grown most, by more than the third more requests and the half more calls explain. Release 0b2bdf3 had a server of its own for plain HTTP, which answered a challenge on the accepting goroutine, and
which [the common server](../design/http-server.md) replaced. A profile of both with protocol v0 would separate the two effects, and was not obtained.

Within the rows, nothing is large. With client TLS, all map operations together take 42 µs of 1,200, and the largest site 3.1. Channels take 26, contexts 13, `sync.Pool` 11, clocks 7, metrics 6 and timers 3.

### Small changes

**Together they gained nothing measurable:** 676 µs against 674. By the profile they could remove at most 1.6%.

| Change | Its part of the profile, in µs of 1,200 | Outcome |
| --- | --: | --- |
| A connection's writer waits on one channel instead of two | 4.2 for the whole wait | Kept |
| A fetch creates the context of its keepalives only when they start | 1.3 | Kept |
| Basic credentials are decoded on the stack | 3.6 for the whole parser | Kept. It saves one of two allocations |
| A copy-on-write map for peers and their latencies (d1eb00c) | 7 | Removed again. Wrong guess: that `sync.Map` allocates its key. A warm lookup took 17 ns instead of 25 |
| A pool for the state of a Git request | 3 | Dropped. A pointer that outlasts its request would reach another client's claims |

| Not built | Reason |
| --- | --- |
| A cache of verified tokens | The second verification in a request takes 1 µs for an operation. The first is slow because of cache misses, which a lookup would have too |
| No `MSG_PEEK` after each accept | It decides the eviction grace of a silent connection |
| No failed read after a response | The runtime's poller forgets earlier readiness before each read, so input that had already arrived would be missed |

A node's allocation profile attributed a fifth of all bytes to one `select`, which cannot have allocated them. Presumably each rise of `GOMAXPROCS`, of which that node had several a second, makes the runtime sample the new processor's first allocation.
