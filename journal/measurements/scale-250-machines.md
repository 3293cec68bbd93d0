# The tail and the idle cost on 250 machines

[The list of figures](figures-before-0.5.md#method) has the method. The first runs had twenty 4-core generators with one baseline each. Commit 7eadd11 ran first, and 679e562 then ran on the same machines. Each ran once,
so the first also paid for the machines' first use of their memory, and only it logged requests above 50 ms.

| | 679e562 | 7eadd11 |
| --- | --- | --- |
| `init`, s | 5.3 | 1.8 |
| Slowest listing; revocation, s | 0.95; 2.39 | 0.10; 0.26 |
| Requests refused or failed | 11; nodes declared a connection fault during the setup | 0 |
| 3,072 files: push p50; p99; control p99, ms | 32; 193; 61 | 45; 328; 71 |
| 64 files: push p50; p99; control p99, ms | 30; 101; 61 | 42; 174; 70 |
| Fetch p50, ms | 25 | 36 |
| CPU for an operation, ms | 4.0 | 4.3 |
| Transport writes for an operation | 11.4 | 14.9 |

**Latency got worse.** A push now takes two connections, and a fetch has one more request, both for correctness. That fits the 11 to 13 ms
at the median on this network, but the run does not isolate them from the other changes.

## Where the tail comes from

| Candidate | Evidence | Verdict |
| --- | --- | --- |
| First dials | None of 35,191 slow requests had a `connect` stage | Not a cause after a warm-up, so connecting in advance was not built |
| Clone bytes and cache fills | Small baselines halve the p99. With large ones, nodes still filled 3 GB in 40 s after 50 s of warm-up, and `worker` was a third of the time of slow pushes | A cause. The two were not separated |
| Throttled machines | The tenth of the machines with the most steal time were gateway or owner of 42% of the slow pushes, and 56% with small baselines; chance gives 19% | A cause. A larger cluster has more such machines |
| Cold routes | `confirm` was 27 to 35% of the time of slow fetch requests, which includes waits for throttled followers | Not separated |

An earlier commit on 100 other machines had a push p99 of 209 ms beside a control of 82 ms. That run showed one defect: for as long as a
leader was paused, each gateway waited 1.2 s for it once. The router now skips a node that the map lists as down.

A first run on 250 machines gave only `init` (1.9 s), listing and revocation. Its other results were lost, because the machines were
released before the copy of the files was checked.

## Separating clones from cache fills

Once a push had [one connection](../design/resent-pushes.md#one-connection) again, 30 machines ran each variant once for 40 s. The cells have the
figures of both generators.

| Baselines | Push p99, ms | Control p99, ms | Depth-1 clone p50, ms |
| --- | --- | --- | --- |
| 2 of 64 files, 679e562 | 54, 53 | 33, 40 | |
| 2 of 64 files | 45, 44 | 35, 31 | 26, 27 |
| 2 of 3,072 files, 679e562 | 76, 71 | 52, 44 | 133, 133 |
| 2 of 3,072 files | 60, 69 | 34, 48 | 107, 139 |
| The same with send buffers of 128 KiB | 56, 63 | 30, 45 | 147, 227 |
| 20 of 3,072 files, so caches keep filling | 131, 135 | 47, 60 | 180, 211 |
| The same with send buffers of 128 KiB | 98, 102 | 44, 51 | 244, 287 |

Clones add about 20 ms to the p99, and cache fills about 70 ms. So part of the growth with the cluster came from the benchmark: each generator
had its own baseline, and a larger cluster has more generators. `--parents` lets them share baselines. Small send buffers bound the queue in
the tunnel, but slow the clones and leave the ratio unchanged with warm caches. They were not adopted.

On 250 machines, commit 6591f7f then ran with every accepted socket limited to 10 MiB/s by `SO_MAX_PACING_RATE`. Push p99 went from 150 to
139 ms, while a clone took 573 instead of 168 ms. That was not adopted either. Even with 64 files, push p99 doubles between 30 and 250
machines, and the control's grows 1.7 times.

That run used too few generators. At 1,428 operations/s and 40 MB/s each, two or three of the seven had a control p99 above 140 ms, against
40 to 100 ms for the others, and which ones changed from window to window. The merged ratio, 0.87, therefore says nothing about the servers. Use
at most 600 operations/s for each. The run on 1,000 machines was postponed, because this one does not show that the goal is met.

Not tried: a read waits for one particular follower's term, for at least 25 ms, whereas a round takes the faster of two followers.

## Idle CPU

Share of a core for a node with its workers. The local figures are from a busy machine, with 679e562 running beside each.

| Change, cumulative | 5 local nodes | 19 local nodes | Separate machines, 18 peers |
| --- | --- | --- | --- |
| 679e562 | 2.0% | 2.5 to 2.8% | |
| No periodic dial probe; timers aligned with the heartbeat | 0.9% | 1.9% | 2.0% |
| Every second heartbeat omitted | | 1.8% | |
| The watchdog remembers traffic that its timer has consumed | | 1.0% | 1.2% |

Aligning the timers alone moved ten machines from about 1.5 to 1.3%. Omitting heartbeats first gained almost nothing, because the
transport took the gaps for silence and replaced each omitted heartbeat with a ping and a pong.

A peer credits an announced omission, so every timeout keeps its margin. The price is the failover of a shard that has been idle for
20 s: at most 1.65 s in the simulation, against 1.38 s before. Lengthening the interval without the credit would have cut the margin
from 800 to 500 ms.
