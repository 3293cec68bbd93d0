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

## The behavior in release 0.5

### What waits

The limiter charges work its CPU time: what the worker measured, plus a fixed amount for each request and each byte. It never
charges the time that a request waited. Work of up to 1 ms is **cheap**. Each cheap request earns 1 ms of credit for its repository
and for its **family**, which is a repository together with all its forks. Costlier work uses that credit up. An ordinary agent
session earns far more than its clone costs, so its pushes and fetches do not wait. A family's clones are spaced out even while it has credit.

The following work is **elastic**, which means that it may have to wait.

| Work | When it waits |
|---|---|
| Clones, pushes above about 35 KB, large ref lists, archives and other costly calls | When the repository and its family have no credit left. If the cost is known only afterwards, the repository's next request waits. After a call in an exclusive worker, only the family's next costly work does |
| Receiving a request body of more than 100 KB | When the family has no credit left on the node that the client is connected to |
| Listings of repositories | When their `limit` plus twice the number of shards exceeds 90. They are charged to their token. An occasional one does not wait |
| Opening a [feed](../../docs/feeds.md), and forking a repository that has three or more ancestors | Always |
| Events of feeds | After a batch of more than 35 KB, or when a namespace's feeds take a tenth of one CPU on one node. They are delayed, and none is dropped |
| The part of a pack beyond its first 10 MB | Always |
| Writing a large push or a repaired copy to disk | Always |
| Filling a node's cache from other nodes | When the request reads more than 4 MiB of packs or of an index. The first use of a large repository through a busy node can therefore take seconds |
| Cheap requests for one repository | Above about 330 a second for each CPU of its owner. The excess gets an eighth of a family's part |
| Forks of one parent, and the creations and new tokens of one caller | Above about 110 a second on one node |
| All requests of a family that has just become active | When it has most of a node's running pushes, and until the node keeps up with it |
| Requests of a client that loops | When the repository has had less than 3 ms without a request for each request on that node. A REST read counts as 3 requests, a commit as 6 and a merge as 16 |
| The first requests for many repositories at once | When a node sees more new names than twice its usual rate plus 80 a second for each CPU. The usual rate adapts within 2 s |

Namespaces get equal parts of the capacity for elastic work, the families of a namespace equal parts of that, and so do the repositories of a family. All repositories
whose clients loop count as one family. A small job passes a large one. **Put tenants in separate namespaces,** so that a tenant with many repositories gets only one part.

The node sets this capacity 20 times a second. It lowers it while small requests of other families take more than 1.5 times
as long as they do without elastic work, or 10 ms longer. It never goes below 2.5% of `--cpus`, and with fewer than eight small
requests a second there is no limit.

A call that outlasts the credit of its repository and of its family is repeated in an exclusive worker.
Those run costly calls and large checkpoints at nice 10. Beside small requests they run at idle priority, which shortens the delay
that they cause. That needs `LimitNICE=+10`, which `deploy/gitfleet.service` sets, or the capability `CAP_SYS_NICE`.

### What is refused

A refusal for overload is a 429, and means that nothing was applied. [Other statuses](../../docs/api.md#errors-and-retries) report faults. Git does not retry by itself, so the node prefers to queue.

| Situation | What happens |
|---|---|
| A family's elastic work would wait for more than 2 minutes, or a call for more than 4 minutes for an exclusive worker | The request is refused when it arrives. Once it is in either queue, it has no timeout |
| One repository gets more small requests than the spare capacity serves | After 3 s, a request is refused on arrival if that repository's backlog exceeds 10 s at the gateway or 4 s at the owner. It waits for at most 20 s at the gateway, including the wait for a slot, and 8 s at the owner |
| Small requests have had a backlog on a node for 2 s, or 1,024 are ahead of a new one | The node refuses new operations, first those of the namespace and repository with the most waiting. Operations that have started finish |
| The same, with client TLS | Each refusal costs a handshake, about a third of an operation, so less of the CPU time is left for admitted work |
| An owner has had running pushes to 64 repositories for each CPU for 2 s | It refuses new Git commands of the namespaces that have at least an equal part of them |

### Slow clients and memory

A slow client, an idle connection or a repository that needs much memory cannot fail or stall the requests of another repository.

A request holds one of the node's slots only between the end of its body and the start of its response. Before and after that, its
bytes are in a small pool or in a temporary file on the node that the client is connected to. The owner starts on an arriving
pack only while the client sends 4 MiB/s or more.

If the node has no room for an archive, diff or file, its reader gives up the worker after falling 10 s behind 4 MiB/s. The download
continues at the same byte once a worker has computed the preceding bytes again. Four times that duration is then tolerated, if it exceeds 10 s.
It fails if its repository, commit or token has been removed meanwhile.

A call that needs more memory or work than [a shared worker allows](../../docs/limits.md#workers) is repeated in an exclusive worker. If it
holds the last of those for 2 s while a short call waits, it is stopped and repeated later.
