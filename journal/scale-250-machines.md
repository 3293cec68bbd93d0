# The tail and the idle cost on 250 machines

[docs/scale.md](../docs/scale.md) has the method. Commit 7eadd11 ran first, and 679e562 then ran on the same machines. Each ran once,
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
