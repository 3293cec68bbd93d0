# Where the tail comes from on one machine

**Question.** What do the slowest requests wait for near saturation, beside a node that loses most of its CPU, and during a repair?

## Method

A quiet guest with 32 vCPUs gave 12 to the servers and 20 to the generator. The nodes ran with `GITFLEET_SLOW_REQUEST_THRESHOLD=50ms`, and the shares of the stages are from
those logs. A node logs at most ten requests a second, and a stage can contain another. The CPU shares are the counters of the servers' vCPUs in `/proc/stat`.

```sh
bench session --targets PROGRAM+tls --nodes 12 --server-cpus 0-11 --cluster-shards 0 --clients 1024 --sessions 30000 --zipf 0 --batch-setup \
    --seed 7 --warmup 15s --duration 45s --rate 8000 --later-rates 0 --timeline
bench slow-node --targets PROGRAM+tls --server-cpus 0-11 --speed 0.25 --load 0.5 --check-readiness --recovery-duration 10s --seed 7
bench repair --targets PROGRAM --server-cpus 0-11 --seed 7
```

The least time is the estimated floor of 611 µs for an operation with TLS, divided among 12 cores. All nodes share the machine and end a window together, so the table has percentiles of
requests, and none of machines.

## Before the work on the tail

This is 82693f47, with one run for each column. The repair with 270,000 forks exceeded the run's timeout of 330 s, so that column has 6,000 forks, on a guest whose host withheld more.

| | 8,000/s offered | 1,024 clients in a closed loop | A node at a quarter of its CPU, 4,063/s | Repair; return, 4,670/s without TLS |
|---|--:|--:|--:|--:|
| Operations a second | 7,670 | 8,866 | 4,027 | 4,680; 4,569 |
| **Time taken; least time**, s | 50; 20 | 45; 20 | 30; 6.1 | 3.7 and 5.3; 0.3 for 4,552 replicas at 14,500 a second |
| p50, ms | Push 5,112 | Push 96 | 3.9 | 20; 42 |
| p99, ms | Push 6,029 | Push 598 | 1,999; through the other nodes 33; before 23 | 162; 324; before 44 |
| p99 of the first 5 s, ms | | | 2,261; through the other nodes 311 | |
| Refused | 4,068 | 1,343 | 657 | 0; 201 |
| **Cores.** Computing: user; kernel | 7.8; 2.4 | 8.0; 2.5 | 4.1; 1.4 | 5.7; 5.0 in all |
| Sending: interrupts | 0.7 | 0.8 | 0.7 | |
| Waiting for the disk | 0.3 | 0.3 | 0.3 | |
| Idle; withheld by the host | 0.3; 0.3 | 0.3; 0.1 | 5.2; 0 | About 5; 1 |
| Slow requests' time in the gateway's queue, % | 33 | 32 | 50 to 91 | 35 |
| In the call to the owner | 64 | 66 | 7 to 46 | 65 |
| Within that: replication; workers; confirmation | 15; 12; 10 | 17; 10; under 10 | 0; 0; 5 to 23 | 16; 7; under 7 |

## Why the last ones were last

- **At 8,000 a second the machines were busy.** An operation cost 1,446 µs, so the backlog of 5 s that formed before the window never drained. The same servers completed more with a bounded number of
  clients. Waiting is no longer the whole cause at this rate: each operation needs less work, and admission must not refuse what the cores can serve.
- **The slow node's own clients** waited in its gateway's queue, for 2 s at p99, while five cores were idle. The other nodes' clients suffered mainly in the first 5 s, and afterwards from confirmations by the slow follower.
- **During the repair and the return, half of the cores were idle,** and requests still queued at gateways and were refused.

## After the work on the tail

### Near saturation

82693f47 and ac956f5a alternated three times on a calm host. Each run had four windows of 22 s in this order (`--rate 6000 --later-rates 7000,8000,0`), so the first column of the table
above, which began at 8,000, is not comparable. No answer was wrong.

| Operations/s | | 82693f47 | ac956f5a |
|---|---|--:|--:|
| 6,000 | Push p99; fork p99, ms | 35, 25, 29; 54, 53, 49 | 31, 24, 30; 56, 42, 60 |
| | Server µs for an operation | 1,449, 1,452, 1,459 | 1,618, 1,586, 1,612 |
| 7,000 | Push p99; fork p99 | 40, 36, 38; 73, 59, 75 | 45, 47, 42; 78, 81, 77 |
| 8,000 | Push p99; fetch p99; fork p99 | 303, 68, 93; 328, 57, 79; 438, 95, 238 | 101, 69, 58; 81, 54, 46; 176, 150, 111 |
| | Push p50 | 21, 14, 15 | 18, 18, 18 |
| | **Time taken; least time**, s | 22; 9 | 22; 9 |
| | **Cores:** user; kernel; interrupts; disk; idle | 7.0; 2.6; 0.9; 0.4; 0.8 | 7.1; 2.7; 0.9; 0.1; 0.9 |
| | Slow requests' time, %: call to the owner; replication; workers | 88; 15; 11 | 98; 13; 7 |
| Saturation | Operations/s | 10,009, 10,884, 10,862 | 10,380, 11,501, 10,870 |
| | Push p99; refused | 606, 483, 442; 423, 434, 283 | 520, 336, 397; 0, 0, 0 |

**The highest rate within the limits is 7,000 for both, and 8,000 is missed.** The extra CPU time at 6,000 led to the return of the [former thread limit](../design/second-thread.md).
On another guest, windows of 7,000 that followed the set-up directly missed the limits, with a push p99 of 56 and 90 ms in the two calm runs of that limit. A session's first fetch
goes to its worker, and the heaps are still growing.

What stands in the way is CPU time. At 8,000 a second, 92% of the servers' cores are busy, because an operation costs 1,320 µs there and only about 1,060 at saturation, where messages share
their wake-ups. One idle core cannot absorb a collection of 150 to 250 ms on several nodes. In five of the six runs the worst second was the 14th or 15th of that window, about 105 s after the start. Its cause is unknown.

### A node at a quarter of its CPU

This is ac956f5a with the former thread limit and a few later fixes, at 4,063 operations/s and with a slow phase of 25 s. The host withheld 1.5 of the servers' cores in the third run.

| p99, ms | 82693f47, from above | Three runs |
|---|--:|--:|
| Before the slowdown | 23 | 43, 31, 154 |
| Slow phase: through the other nodes; all clients | 33; 1,999 | 24, 20, 56; the same |
| Afterwards, for 10 s or 2 s | 26 | 17, 21, 29 |
| First 5 s: through the other nodes; all clients | 311; 2,261 | 248, 336, 1,180; 631, 909, 2,294 |
| Refused | 657 | 0, 0, 0 |

The first phase follows the set-up, which raises its p99. Against the last phase the ratios are 1.45, 0.98 and 1.9, and against the first all are below 1. The slow node had no clients after the first 5 s.
Those seconds remain slow for everyone, because leaderships move only after 3 s of evidence.

### Through proxies, and for 330 s

This is fd10ef3e alone, with windows of 18 s. No operation was refused or answered wrongly. The host withheld 180 vCPU seconds from the second run and its repair.

| Operations/s | Push p99; fetch p99; fork p99, ms | Server µs for an operation |
|---|--:|--:|
| 10,000 through proxies | 39, 31, 50; 27, 20, 34; 70, 70, 108 | 948, 863, 908 |
| 12,000 | 73, 598, 72; 49, 549, 49; 197, 795, 143 | 842, 785, 810 |
| Saturation: 18,280, 18,434, 18,660 | 315, 250, 258; 258, 205, 213; 606, 516, 492 | 616, 568, 590 |
| 7,000 with plain git, for 330 s after a warm-up of 40 s | 84; 71; 164 | 1,458 |

**The long run missed the limits at 7,000,** on a calm host, so the short windows flatter both builds. Its worst seconds had a p99 of 381, 381 and 238 ms, and were the 121st, 212th and 307th.
That suggests an event every 90 s or so, like the one at 105 s above. Finding it is the next step.

### The targets

| Case | Required | Result |
|---|---|---|
| Plain git within the limits | 8,000/s | **Missed.** 7,000 in short windows only |
| Through proxies | 12,000/s | **Missed.** 10,000 in two runs of three |
| Repair of 200,000 replicas | 50 ms, no refusal, 7,000/s | **Not shown:** the run exceeded its timeout of 360 s again. [With 110,000](../design/repair-tail.md) nothing was refused, and the p99 was missed |
| A node at a quarter of its CPU | 1.5 times | Met in the two calm runs after the first 5 s, and **missed** in those seconds |
| Mixed scenario | 50 ms | **Not shown:** the run exceeded its timeout of 300 s. Shortened runs on a disturbed host missed it, and two of them had an unexplained stall of 1 to 2 s |
| [Full size](tail-on-machines.md) | No refusal; 1.5 times the control | No refusal with plain git. **2.7 and 2.9 times** |
