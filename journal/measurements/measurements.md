# Runs behind the current figures

[Performance](../../docs/performance.md) summarizes these runs of the versions after 0b2bdf3. They used a KVM guest with 32 AMD EPYC
vCPUs that also ran builds and tests, unless a section says otherwise.

## Real history

```sh
go run ./bench evaluation --repository PATH --samples 5 --server-cpus 23-25 --targets gitfleet,peer,OLD_BINARY
```

Server CPU in ms, unless a row says otherwise, of three nodes or the peer on three vCPUs. The [cases](../design/benchmark.md#evaluation) ran once
for each target; a fork or a repeated clone is the mean of five. The design was tuned on django and git/git, and not on flask or requests.
The peer has no bitmaps and hides no object, and its push followed no idle time. A request times out after 2 minutes.

| gitfleet / stock git / 0b2bdf3 | django | git/git | flask | requests |
| --- | --- | --- | --- | --- |
| Objects | 430,885 | 414,083 | 26,239 | 25,712 |
| `ls-remote` on 450 forks at once, p99 in ms | 174 / 2,294 / 284 time out | 93 / 1,589 / 407 time out | 125 / 2,228 / 6,160 | 287 / 1,278 / 6,947 |
| Fork at an old commit and depth-1 clone | 555 / 1,313 / 2,276 | 513 / 1,773 / 4,950 | 54 / 128 / 202 | 68 / 118 / 170 |
| Fork of `main` after a push, and clone | 34 / 2,021 / 761 | 36 / 2,743 / 1,003 | 19 / 94 / 42 | 17 / 108 / 39 |
| Whole fork after a push, and clone | 40 / 2,067 / 49 | 49 / 2,715 / 42 | 22 / 94 / 13 | 18 / 108 / 15 |
| First push after 10 idle minutes | 10 / 43 / - | 12 / 56 / - | 7.2 / 36 / - | 9.8 / 45 / - |
| Repeated depth-1 clone | 25 / 2,101 / 43 | 24 / 2,714 / 17 | 5.8 / 82 / 5.0 | 8.2 / 80 / 7.0 |
| The same after 30 pushes | 28 / 2,661 / 1,268 | 21 / 3,321 / 1,423 | 6.2 / 124 / 9.6 | 8.1 / 116 / 9.6 |
| Fetch 10 behind, first time | 12 / 59 / 7.7 | 52 / 137 / 71 | 13 / 25 / 5.0 | 6.6 / 18 / 4.3 |
| Fetch 100 behind, first time | 212 / 294 / 265 | 386 / 725 / 334 | 108 / 99 / 57 | 37 / 61 / 27 |
| Fetch 1,000 behind, first time | 1,081 / 1,856 / 1,404 | 2,456 / 5,750 / 3,107 | 499 / 512 / 340 | 242 / 256 / 243 |
| Clone at depth 50, first time | 766 / 2,242 / 808 | 7,538 / 20,534 / 15,387 | 202 / 201 / 98 | 47 / 101 / 45 |
| Fetch 10 behind, relative bytes | 0.79 / 1 / 10.4 | 0.97 / 1 / 30.1 | 1.06 / 1 / 18.3 | 0.99 / 1 / 3.5 |
| Fetch 100 behind, relative bytes | 0.73 / 1 / 9.5 | 0.93 / 1 / 4.1 | 0.74 / 1 / 1.7 | 0.93 / 1 / 4.3 |
| Fetch 1,000 behind, relative bytes | 0.76 / 1 / 6.0 | 0.87 / 1 / 4.9 | 0.81 / 1 / 1.5 | 0.93 / 1 / 1.5 |
| Clone at depth 50, relative bytes | 1.04 / 1 / 1.1 | 0.94 / 1 / 4.0 | 0.98 / 1 / 1.4 | 1.00 / 1 / 1.1 |
| Fetch of an old tree by id, first fork | 2,632 / 24 / 2,233 | 9,488 / 49 / 5,577 | 107 / 26 / 108 | 216 / 15 / 62 |
| The same, each further fork | 56 / 43 / 1,631 | 56 / 39 / 4,296 | 12 / 22 / 50 | 9.6 / 16 / 39 |

The `batch` case, on three nodes that share 8 vCPUs and one disk. No request failed and no worker was killed.

| 10,000 forks at 500 commits, each cloned and pushed to | Time, s | Server cores used | Parent push p50 / p99, ms | Fork push p99, ms |
| --- | --- | --- | --- | --- |
| django | 49 | 5.4 | 20 / 152 | 60 |
| git/git | 46 | 5.5 | 18 / 190 | 55 |

The parent's p99 misses its target of 50 ms. In the first 25 s each node writes about 5 GB of derived packs to its cache, on the disk of the log.

## Cost of a fetch

An imported history, on three nodes that share three vCPUs of a busy machine, against `git upload-pack` 2.39.5 without bitmaps on the same objects. Each cell is one first request: gitfleet's bytes, then its server CPU, as a fraction of git's. "Behind" counts first parents. The `incremental` case of the [evaluation benchmark](../design/benchmark.md) repeats the comparison for any repository.

| Request | git/git | django |
| --- | --- | --- |
| Fetch 10 commits behind | 0.97, 0.46 | 0.79, 0.37 |
| 100 behind | 0.95, 0.64 | 0.73, 0.86 |
| 1,000 behind | 0.88, 0.29 | 0.76, 0.42 |
| `clone --depth=50` | 0.94, 0.26 | 1.04, 0.35 |

A clone or `--unshallow` is planned once for the cluster, and forks with the same commits reuse the result while it is cached. Any other fetch is planned for each request.

## Overload

`overload --files 32 --commits 5 --warmup 4s --duration 8s`, with three nodes on 3 vCPUs and the generator on 13. The peak
is that of a closed loop of 128 clients. An open loop then schedules three times that rate. Each row is one run; the
**contended** ones ran side by side on a busy host. The generator's checks found no refused push applied.

| Run | Peak, operations/s | Goodput | Share | Push p50 / p99, ms | Fetch p50 / p99, ms |
| --- | --- | --- | --- | --- | --- |
| Plain | 5,658 | 4,836 | 85% | 75 / 287 | 59 / 270 |
| Client TLS | 2,212 | 2,232 | 101% | 103 / 270 | 81 / 240 |
| Plain, contended | 5,387 | 3,658 | 68% | 91 / 446 | 72 / 414 |
| Client TLS, contended | 3,149 | 1,721 | 55% | 123 / 1,573 | 94 / 1,475 |

The second row overstates the share if the host lowered its peak, as the last row's peak suggests. Without TLS the excess
gets 429. Nothing bounds the CPU time of those refusals, so goodput falls as the offered load grows.

With TLS a 429 costs a handshake, so the node resets most of the excess before it, which the generator counts as failed.
Put health checks on [`--monitor-listen`](../../docs/operations.md), or end TLS at the load balancer.

## Abusive neighbours, before the throttle

    go run ./bench neighbours --server-cpus 0-3 --files 256 --commits 20 --warmup 2s --duration 6s

This runs sessions at half of their peak throughput, alone and then beside each tenant, all in one namespace.
`--help` describes the tenants. Three nodes ran on 4 vCPUs with cgroups, at about 4,000 operations/s, and up to three such
clusters shared the guest and its disk. The ratio is the sessions' p99 beside the tenant divided by that without it;
the target is 2. Each figure is one run. The quiet runs precede the limit on content calls of a saturated node, and
five of them (the first two, `hot-repository`, `fork-storm` and `idle-connections`) the pauses of exclusive calls. Without a tenant, the p99 was 10 to 22 ms on the quiet host. On the contended
one it was 11 to 223 ms, so there the load was at times far above half.

| Tenant | Quiet host: ratio | Refused session operations | Contended host: ratio | Refused |
| --- | --: | --: | --: | --: |
| `slow-large-pushes` | 1.2 | 0 | 2.0 | 0 |
| `slow-small-pushes` | 1.2 | 0 | 1.0 | 0 |
| `stalling-pushes` | 1.2 | 0 | 7.8 | 1,031 |
| `slow-clones` | 0.9 | 0 | 1.7 | 0 |
| `slow-archives` | 1.5 | 0 | 2.2 | 30 |
| `fast-archives` | 1.4 | 0 | 2.0 | 0 |
| `huge-fetch-requests` | 1.3 | 0 | 3.1 | 0 |
| `fast-large-pushes` | 2.2 | 0 | 1.9 | 0 |
| `shallow-clones` | 3.3 | 0 | 2.4 | 0 |
| `wide-commits` | 2.9, 6.0 | 0 | 6.2 | 0 |
| `hot-repository` | 3.8 | 0 | 2.9 | 0 |
| `event-feeds` | 4.0 | 0 | 2.9 | 0 |
| `fork-storm` | 5.3 | 0 | 4.9 | 0 |
| `restricted-forks` | 9.7 | 0 | 8.2 | 619 |
| `idle-connections` | 12 | 0 | 4.8 | 0 |
| `mid-sized-actors` | 21 | 13,156 | 18 | 4,340 |
| `compressible-pushes` | 53 | 4,973 | 24 | 8,020 |
| `many-refs` | 88 | 4,529 | 13 | 7,385 |
| `large-comparisons` | | | 0.8 | 0 |
| `delta-bombs` | | | 6.2 | 1,094 |
| `long-ref-names` | | | 6.2 | 11,682 |
| `many-file-commits` | | | 29 | 27,759 |

No worker died and no answer was wrong. Every tenant made progress, and none waited more than 1 s for a refusal.
Beside each, three pushes of up to 2.5 MB with a fork and a first clone took at most 5.4 s together.

The tenants that miss the target use CPU time in the node or in shared workers, where it has the priority of everyone
else's. When that saturates the CPUs for a second, the node refuses new operations of the whole namespace.

## Partial failures

Five virtual machines with 2 cores each, 80 shards, `--cgroup=off` and otherwise default settings. A sixth ran
`bench session --rate 2250`, which is 70% of the measured 3,200 operations/s, and `faultload --rate 20`. The machines'
traffic passes through tunnels, and without a fault the slowest request of a second took up to 1.2 s, and once 2.7 s when
`faultload` began its audit. One run each. No request failed or was refused, and the checker found no violation.

| Fault | Requests through | Slowest request | Unready after | Three copies after |
| --- | --- | --- | --- | --- |
| One link, both directions | All five | 1.5 s | Never | 3 s |
| One link, one direction | All five | 1.9 s | Never | 3 s |
| SIGSTOP of all workers of a node | All five | 1.3 s | Never | Never fewer |
| SIGSTOP of every replacement too | The other four | 3.7 s | 4.0 s | 42 s |
| `fsfreeze` of a data directory | The other four | 1.5 s | 4.1 s | 38 s |

The last column includes the grace period of 30 s. `bench/failover.sh` injects the same faults on one machine:

```sh
go build -o bin/ ./cmd/gitfleet ./bench
sudo taskset -c 12-15 bench/failover.sh bin/gitfleet bin/bench hung-disk 0-11 --rate 5000
```

| On the same machines | Result |
| --- | --- |
| One machine is lost. After 6 s a second restarts cleanly, and after 20 s all four are killed and started | No operator. Shards of the restarting node waited up to 4.2 s. All four were ready 3.6 s after the kill, and three copies existed 60 s after the loss |
| 60 busy loops on each machine for 35 s, under a saturating load | No node was unready, and no worker was killed |
| Every disk capped at 10 IOPS for 45 s | The slowest node was unready for 5 s, and the others never. Log syncs took up to 2.1 s, so the cluster could not serve that load |
