# Small operations during clones

## Problem

While 32 clients cloned a 100 MB tip on 8 server cores, pushes to the parent took 164 ms at p50 and 573 to
901 ms at p99, although the servers used only 6.6 cores. On two cores the p50 was 4 s.

A pack stream rarely blocks, so it keeps its Go processor for the full 10 ms time slice. While no processor
is idle, the runtime polls the network only every 10 ms. A push waits for both at each hop between processes.

## Options

| Option | Outcome |
| --- | --- |
| Fewer admitted downloads | Not built. Slow clients would hold the slots. |
| Low-priority threads | Not built. A descheduled thread keeps its processor and delays every garbage collection. |
| `runtime.Gosched` after each write | Not built. The run queue stays non-empty, so the network is still not polled. |
| A semaphore around each read and each write | Not built. TLS would encrypt outside it. |
| A slot for each connection, held for 1 ms and released when the socket would block | Chosen, with GOMAXPROCS-1 slots. |

`burst --files 56000 --forks 500`, three nodes on 8 vCPUs of a quiet machine, one run each:

| Slots of a node | Push p50, ms | Fork p99, ms | GB/s | Cores used |
| --- | --- | --- | --- | --- |
| Unlimited, and no checksum on reads | 168 | 369 | 8.9 | 6.5 |
| 1 of 2 processors | 5.3 | 25 | 3.3 | 3.0 |
| 2 of 3 (the default there) | 6.4 | 28 | 5.2 | 5.4 |
| 3 of 4, which is 9 slots on 8 vCPUs | 18 | 68 | 6.1 | 6.9 |

The cost is one core of clone bandwidth on each node: half of it on a 2-core machine.
[Hot packs in memory](pack-streaming.md) brought the default back to 7.1 to 8.8 GB/s.

## The tail

With slots, push p99 was still 74 to 336 ms. The wrong guess was that cache writeback delayed the log's
syncs: on tmpfs it was up to 141 ms. Timing every worker call and commit showed pushes of 3 s on a
one-core generator of which no step on the owner took 20 ms. The generator had the server's problem. Its
pusher waited behind 32 readers that were growing 16 MB buffers. It now has a processor for each client
and allocates the buffers beforehand.

With that generator, the server without slots had a p99 of 573 ms for the 100 MB tip, but 36 ms for full
clones of a small parent. So the 221 ms once recorded for the latter was probably the generator's.

The same timing showed derived packs taking a shared worker's only thread for 40 to 95 ms. They now run on
the extra thread that compaction uses; that change was not measured alone. Mapping and verifying the index
of the 1.6 GiB history still takes each worker about 25 ms, once.
