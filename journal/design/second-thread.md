# When a node takes its second thread

## Problem

Twelve nodes on 12 cores should keep the p99 limits at 8,000 operations/s. Each then uses about 0.7 CPUs, which was [the limit for one thread](thread-count.md#choosing-the-count).
In execution traces at 0.66 CPUs, nodes had one thread for 63% of the time, and changed `GOMAXPROCS` 20 times a second. With two threads the log's sync
blocked, which added a [spare processor](spare-processors.md).

## Decision

A node still takes its second thread from 0.7 CPUs, but a busy node with two threads keeps syncing its log asynchronously. No system call or order of
writes changes, and the fault tests already run half of their nodes with asynchronous syncs.

**An earlier second thread showed no gain for the p99.** Commits 6c86dbcf and 204cab7b took it from 0.45 and 0.55 CPUs. In [whole runs](../measurements/tail-on-one-machine.md#after-the-work-on-the-tail),
the latter build needed a tenth more CPU time than its predecessor at 6,000 operations/s, and had the longer tail at 7,000. The limit of 0.7 alone then gave a push p99 of 90 and 56 ms at 7,000, against 166 and 80,
and 1,504 and 1,454 µs against 1,568 and 1,523. At 7,500 it gave 68 and 67 ms against 110 and 58. The host withheld 350 and 630 vCPU seconds from a third pair, which had 1,360 ms against 475.

## Measurements

The variants were switches in one build, which changed every 1.25 s in random order. The new policy had a limit of 0.45 CPUs here. Twelve nodes on 12 vCPUs of a quiet machine served
15,000 uniform sessions with TLS. The rate was set for a utilization of about 75%. Cells are three runs, in each of which a variant had 5 s, and 2 s at saturation. No operation was refused or failed.

| | Old policy | New policy |
| --- | --- | --- |
| **Plain git,** 4,800 to 5,500 a second: p50, ms | 5.9, 5.0, 4.8 | 6.1, 4.6, 4.1 |
| p90 | 14, 11, 11 | 18, 9, 8 |
| p99, [biased](#a-wrong-method) | 28, 26, 31 | 41, 22, 14 |
| Server µs for an operation | 1,894, 1,595, 1,541 | 1,935, 1,675, 1,573 |
| Operations/s at saturation | 9,759, 10,438, 10,977 | 9,655, 10,481, 10,956 |
| **Proxies,** 9,000 to 9,700 a second: p50, ms | 3.9, 3.8, 4.2 | 4.0, 3.5, 4.0 |
| p90 | 10, 10, 12 | 10, 9, 10 |
| p99, biased | 20, 25, 45 | 16, 14, 17 |
| Server µs for an operation | 836, 788, 853 | 946, 842, 891 |
| Operations/s at saturation | 18,125, 19,366, 18,971 | 18,015, 19,247, 18,920 |

On one thread, a node used 0.6 to 0.68 CPUs with plain git, and about 0.5 through proxies. There the second thread cost 4 to 13% and gained next to nothing, so the next trial used 0.55.

### A wrong method

The governor starts a collection early only on a node that lacks threads. So each switch to the old policy made up to 12 nodes collect in the same millisecond, and spared the other variants those collections.
That made the second thread look as if it halved the p99, in several local runs. The log of collections showed the mistake: in five of the six runs above, 87 to 99% of the
operations above 50 ms coincided with such collections. With the same trigger in all variants, four nodes on four busy vCPUs at 80% utilization had a p99 of 60 ms with the old policy and 63 with the new,
which needed 3.6% more CPU time. Each had 40 s.

## What did not help

These are from those four nodes, in one to four runs each. Their noise hides differences below about a third of the p99.

| Option | Outcome |
| --- | --- |
| Four processors during a collection, so that one is dedicated to marking | p99 69 ms against 58. Idle processors mark too, and take CPUs from the other nodes |
| Three threads, with a timer slack of 50 µs | 15% more CPU time, and twice the p99 |
| At most one to three new connections between two polls of the network, so that running requests finish first | p99 67 to 86 ms against 67 to 70 |
| No yield before the writer goroutine's write | No difference |
| Time slices of 0.3 or 0.5 ms; a lower priority for workers | No gain |
| `SCHED_BATCH` | On the quiet machine: p99 47, 22, 15 ms against 35, 15, 15 |
| [Batching](raft-batching.md#batching-under-a-backlog) from a scheduling delay of 600 µs instead of 200 | p99 57 ms against 63, and no change at saturation. Not kept |

## What stands in the way

- **The cost of an operation falls with the load,** from 1,570 to 1,940 µs at 5,000 a second to 1,060 to 1,180 at saturation, and context switches from 12 to 2. So the CPUs are three quarters
  busy at half of the saturation rate, and by interpolation about 85% at 8,000.
- **Threads wait for the kernel's scheduler while CPUs are idle.** At that 75%, nodes spent 0.85 to 1.5 ms of each operation in its run queues.
- **Collections.** On the quiet machine one lasts 150 to 250 ms. Those of a few nodes at once use up the idle CPUs. The live heap has [no large part to remove](heap-headroom.md#starting-before-the-runtime).
- **The profile is flat.** Handshakes have 21%, allocation 9%, `sendto` 9%, workers 12% and marking 4%. In the first minute after the set-up, workers have 18%, because each session's first fetch goes to its actor.
