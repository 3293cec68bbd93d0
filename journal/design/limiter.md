# One limiter

## Problem

At 679e562 the main job met its p99 limits only while it ran alone. Beside the mixed scenario its push p99 was 128 ms, and that
of the burst's forks 1.4 s. Eight feedback loops controlled load: [gateway slots, their quantum, the shedding of handshakes and the
owner's slots](admission-control.md), [two throttles](busy-repositories.md), [the pauses of large writes](large-push-pacing.md) and a
worker's rate of heavy work. The throttles charged wall time, so a stall made its victims busy.

## Design

Work is charged CPU time. Elastic work draws from one bucket, whose rate one controller sets. The same controller step sizes the
gateway's slots, which is still a second controlled quantity. The 15 constants are in `internal/limiter/tuning.go`. Several
thresholds are small multiples of them, such as the 4 requests of a Git command, and the static sizes of queues are not counted.

Where it departs from the starting design, which had budgets in CPU time a second that gateways enforce:

- **The owner enforces accounts.** It sees every request of a repository, knows the family, and gets the worker's measurement
  without a new wire format. One of 1,000 gateways sees too little of a repository to judge it. An advertisement tells the gateway
  only the family and whether it is elastic, in two keys that 679e562 ignores.
- **Credit is earned by requests, not by time.** The main job's four families cost far more than any tenant, and a tenant's 200
  repositories each cost less than the main job's busiest. No rate separates them. The mean cost of a request does, at any scale.
- **Only a repository in debt whose family is in debt too waits.** So a cold start is paid by its siblings, and a heavy fork
  does not delay them.
- **The target is relative to a baseline,** because the latency without elastic work ranges from 1 to 20 ms with the machine. The
  baseline rises only slowly during elastic work. Otherwise each node would learn the delay that the others cause.
- **Families with elastic work give no latency samples.** A burst or a hot branch on an otherwise idle cluster is then not limited.
- **A shared worker measures process time,** bounded by what the call charged to its quota. Thread time would need a locked thread for every call.

## What was tried

Ratios are the main job's p99 beside a tenant to that without it, from the tenant's first request, in one run of 5 s on three nodes.
"Busy" marks a machine with a load average above 20.

| Change | Effect by itself |
| --- | --- |
| Cost alone | A simulation of 200 clients that loop on a cheap request got the main job refused 2,187 times. Hence the gateway's accounts, which earn only during pauses |
| Halving the rate on a slow window | The simulated tenant got 3,100 to 3,450 of 4,000 spare requests. A step of a fifth gives it over 3,500 |
| `SCHED_IDLE` instead of nice 10, on a quiet machine | `delta-bombs` 4.2 to 1.6, `mid-sized-pushes` 6.8 to 2.4, `shallow-clones` 2.5 to 1.9, but `mid-sized-actors` 2.6 to 5.6 |
| A shared worker asks before a call becomes long, instead of a fixed rate of work | `mid-sized-actors` from 11 to 110 to 2.6. The loading of actors became cheaper at the same time |
| It asks from 512 KiB of work | `compressible-pushes` 24 to 1.5, busy |
| The family with most of a gateway's backlog has one share of its slots | Nothing for `many-forks`: 44, with refusals, busy |
| A new family that has most of the running pushes is elastic | `many-forks` 99, with 482 refusals, to 1.4 without any, busy |

## Wrong guesses

- **A credit of 0.3 ms a request seemed ample.** With 10,000 cold sessions, a node charged them 150 ms a second and they earned
  135. Their families fell into debt, gave no samples, and the limit was off when the burst began: push p99 was 170 to 480 ms. It is now 1 ms.
- **A repository in debt first waited in its family's queue.** The parent of a burst then waited 20 s behind the clones of its
  forks, and each fork, which reads the parent's record, 10 s. Cheap requests now have a flow of their own, and that read never waits.
- **Pauses do not reveal every loop.** On a saturated node, the wait in the listen queue looks like a pause.
- **The baseline learned a flood's first half second,** and rose from 1.0 to 3.7 ms. It now moves at most towards the target.
- **`listings` had a ratio of 72** only because the benchmark started the tenant before the main job. The node was idle, and had no limit.
  That is real for the first second of a main job that starts beside a running tenant.

`SCHED_IDLE` cannot be left without a privilege, and a worker with it gets 0.3% of a saturated CPU. So it is used only where it can be
left, and an interval without progress is followed by one at nice 10.

## Finished or refused

Of 400 simultaneous blobless clones at distinct commits of matplotlib, 139 and one of five depth-1 clones were cut off after 181 s:
the 60 s timeout of the queue for derivations, at each of three builders. That queue now refuses on arrival by its expected wait and has no
timeout, and derivations of a history go in its long lane. All 400 then finished within 268 s on 3 busy vCPUs, and the depth-1 clones within 5 s.

## The large push against the p99

A 600 MB push takes 2.5 s alone, so three times that needs 80 MB/s. Each row is one mixed run on a quiet machine, with different code between rows.

| Floor of disk writes | Large push, s | Session push p99, ms |
| --- | --: | --: |
| 679e562, with a burst of 20 s | 35 | 128 |
| 35 MB/s, with a burst of 20 s | 14 | 36 |
| 100 MB/s | 9.7 | 141 |
| 25 MB/s (chosen), two runs | 23, 24 | 63, 125 |

At 100 MB/s, system time was 4.3 to 4.7 of 12 CPUs against 2.8 later, half a CPU was idle, and slow requests waited mostly for one node. The p99 limits
were preferred. Only the last row used the 1.5 GB baseline; the others used a short history with the same tip.

## What remains

This was the state of the first version. [The tail of the mixed scenario](../measurements/mixed-scenario.md) continues from it.

- **The first second or two.** Hundreds of clients that start together each send a request before anything is known about them. Timelines showed
  this for `ref-churn`, `mid-sized-pushes`, `mid-sized-actors` and the mixed scenario. The other misses were not profiled.
- **Some work is not charged:** accepting connections, handshakes, reading and parsing bodies at a gateway, filling chunk caches, and followers' checkpoints.
- **`fork-chains` is only cheap requests for ever new repositories.** Its profile looks like that of the main job, and nothing is charged.
- **In a run in which the host withheld CPU time, the floor was too much** for the mixed scenario, or the sessions alone were: they queued for 4 s and were refused.
