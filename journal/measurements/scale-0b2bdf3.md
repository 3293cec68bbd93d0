# Release 0b2bdf3 on separate machines

Each figure is from one run, with plain HTTP and without cgroups. [benchmarks.md](../design/benchmark.md) defines the session, an operation and
the checks on every answer.

| Goal | Result |
| --- | --- |
| [Peak rate](#peak) for 10 minutes over 3 million repositories | Met: 111,000 operations/s |
| p99 at peak of 50 ms, and 100 ms for a fork | **Missed:** 532 ms for a push, 410 for a fetch, 483 for a fork |
| 128 server cores | **Missed:** gitfleet used 121, the network tunnel 135 more, and the machines had 444 |
| [10,000 forks and clones](#burst) in 60 s | Met: 12.4 s |
| The parent's load during that burst | **Missed:** its owner used 2.1x the median node's CPU, and its push p99 was 145 ms |
| [CPU for an operation](#node-count) within 1.5x on 10, 100 and 1,000 machines | Met for 10 and 100: 1.27x. **Not measured** on more machines |
| [Re-homing](#re-homing) 200,000 repositories | Met: pushes resume in 1.3 s, three copies in 177 s |
| Idle node of that size under 2% of a core | Met: 1.2 to 1.4% |

## Hardware

Firecracker virtual machines with Linux 7.3, ext4 and 4 GiB of memory a core. Those inspected had AMD EPYC
processors; processors can differ by a factor of 2 between machines. Each server ran one node with
`--cgroup=off` and otherwise default settings. Load generators had their own 4-core machines and used plain HTTP.

**The network is much slower than a data centre's.** Every packet passes through a user-space tunnel
that runs on the machine's own cores, and its speed varies between runs. The idle round trip is 2 to 4 ms.
The hypervisor's work also counts against a machine's cores. Zones are labels, with no added delay.

## Peak

The target is 556 forks, 30,000 pushes and 80,000 fetches a second, clones included. The cluster had
111 4-core machines in three zones, 1,776 shards, 3 million untouched forks and 294,000 sessions. Each of
70 generators ran:

```sh
bench populate --urls ... --forks 43000 --files 64 --commits 10 --clients 160
bench session --urls ... --batch-setup --baselines 1 --sessions 4200 --clients 1024 --rate 1595 \
    --warmup 10s --duration 620s --start-at ...
```

| Operation | Completed a second | p50, ms | p99, ms | p99.9, ms | Maximum, ms |
| --- | --: | --: | --: | --: | --: |
| Fork | 557 | 115 | 483 | 786 | 2,556 |
| Push | 30,123 | 100 | 532 | 1,704 | 6,554 |
| Fetch with new commits | 40,162 | 86 | 410 | 754 | 5,046 |
| Fetch with nothing new | 39,601 | 51 | 250 | 512 | 4,129 |
| Clone, depth 1 | 502 | 414 | 2,048 | 3,342 | 6,947 |
| Clone, full | 56 | 406 | 1,950 | 3,342 | 4,784 |
| Delete | 557 | 57 | 260 | 500 | 2,556 |
| *Control: 8 TCP round trips* | 700 | 59 | 298 | | |

Of 69 million requests in the window, none was wrong, none failed and 210 were refused with 429.

A push takes eight round trips: four from the client, two from the gateway to the owner, and two from the
owner to a follower. The control ran at the same time, between the same machines: a connect and seven
200-byte echoes from a separate process. It exceeds the limit for a push sixfold, so this run does not show
whether gitfleet meets the limits on a fast network. [On loopback](measurements-0b2bdf3.md#latency) it does.

![Latency during the peak, and each machine's latency against its steal time](scale-peak.svg)

| Resource | Mean for a server | Cluster |
| --- | --: | --: |
| Cores of the node and of its workers | 0.81 and 0.29 | 121, or 1.09 ms an operation |
| Cores of the tunnel's processes | 1.23 | 135, or 47% of busy time |
| Busy cores in all | 2.62 | 288 |
| Cores taken by the hypervisor (steal) | 0.15, at most 0.52 | 17 |
| CPU use measured outside the guest, median of all machines | 92% | |
| Packets received and sent a second | 31,400 | 3.5 million |
| Bytes sent | 35 MB/s | 3.9 GB/s |
| Actors in memory; activations a second | 880; 114 | |
| Memory of the node process at the end | 780 MB | |

After 10 minutes one machine was destroyed. Clients had only the other 110 in `--urls`, as they would
behind a load balancer. No request failed, and every shard had three copies 33 s later, the 30 s grace
period included.

| All operations | Completed a second | p50, ms | p99, ms | Maximum, ms |
| --- | --: | --: | --: | --: |
| The 17 s before | 111,700 | 72 | 401 | 4,456 |
| The 4 s of the failover | 111,700 | 78 | 463 | 3,310 |
| The next 13 s | 111,600 | 74 | 377 | 3,342 |

## Burst

On the remaining 110 machines, the 70 generators forked a 1.7 GB history and cloned each fork at
depth 1 (8 MB), while they pushed to the parent:

```sh
bench burst --urls ... --parent big/history --forks 143 --clients 5 --push-rate 0.143 --start-at ...
```

A second burst followed with `--clients 2 --push-rate 0.43`. No request was refused, failed or wrong. CPU and
bytes cover the first 10 s and 17 s, which precede the deletion of the forks.

| Measure | Cold caches, 10 pushes/s | Warm caches, 30 pushes/s | Target |
| --- | --- | --- | --- |
| 10,010 forks and clones | 12.4 s, 6.4 GB/s | 22.4 s, 3.6 GB/s | 60 s |
| Fork p50 and p99, ms | 50, 99 | 42, 75 | p99 100 |
| Clone p50 and p99, ms | 213, 2,523 | 197, 1,327 | |
| Parent's push p50 and p99, ms | 50, **145** | 47, **88** | p99 50 |
| Cores of the parent's owner and of the median node | 0.55, 0.26: **2.1x** | 0.53, 0.14: **3.7x** | 2x |
| Extent and RPC bytes sent by the three replicas | 106 + 42 MB | 18 + 130 MB | |
| Bytes newly cached by the median node, and the ratio | 76 MB: 1.9x | 13 MB: 12x | 3x from cold caches |
| Most extent bytes, and most layer bytes, sent by any node | 448 MB, 384 MB | 71 MB, 568 MB | |

## Node count

Each server had one core, 20 sessions and 50 operations/s, open loop, on 20 baselines in all:
`bench session --batch-setup --warmup 20s --duration 40s`. Little is batched at this load, so an operation costs
twice as much as at peak. No request was refused, failed or wrong.

| | 10 machines | 100 machines |
| --- | --: | --: |
| Shards | 160 | 1,600 |
| `init`, until every shard serves | 0.5 s | 3.8 s |
| Server CPU for an operation | 2,054 µs | 2,614 µs |
| Push p50 and p99, ms | 22, 122 | 41, 190 |
| `gitfleet_transport_connections` of a node | 21 | 122 |
| Reports/s at the placement leader | 10 | 99 |
| Cores of the placement leader and of the median node | 0.11, 0.11 | 0.13, 0.13 |
| The same when idle, as a share of a core | 0.8%, 0.7% | 2.5%, 0.9% |

Two larger clusters started and served, but gave no comparable CPU figure:

- **400 1-core machines.** `init` of 6,400 shards took 22 s. Some tunnel links were down, and only 5 of 19
  generators finished. Those saw no wrong answer, 0.3% failed requests and a push p50 of 24 to 39 ms.
- **1,000 nodes on 50 4-core machines**, with an earlier build and 5 operations/s a node. `init` of 16,000 shards
  took 46 s. Two sampled nodes had 327 and 482 connections, and 23 when idle. The idle placement leader handled
  200 reports/s with 5% of a core, 181 MB and 1,000 connections.

## Losing a zone

The 100 machines carried 3,200 operations/s over 4,000 sessions when the 33 nodes of one zone received
SIGKILL, within 1 s. `/v1/cluster` was sampled twice a second.

| Measure | Result |
| --- | --- |
| Every shard has a leader | 1.5 s after the last kill, and in every later sample |
| Slowest request | 1.6 s |
| p50 and p99 of each second before the failure | 21 to 24 ms, 52 to 83 ms |
| The same while replicas were copied | 29 to 38 ms, 124 to 184 ms |
| Three copies of everything, the 30 s grace period included | 38 s |
| Wrong or refused requests | 0 |
| Failed requests | About 130/s: four generators tried each dead node once a second |

## Re-homing

Four 8-core machines and 64 shards held 801,000 repositories with one push each
(`bench populate --push --files 64 --commits 10`). Each machine owned about 200,000 and stored about 600,000.
One was destroyed under 1,800 operations/s, open loop, spread uniformly over 6,000 sessions. Clients used
the other three machines.

| Measure | Result | Target |
| --- | --- | --- |
| Every shard of the lost machine has completed a new push | 1.3 s | 3 s |
| Slowest push during the failover | 2.5 s | 3 s |
| Wrong, refused or failed requests | 0 | no wrong answer |
| Push p99 on the other shards: before, during failover, during copying | 74, 60, 135 ms | within 2x |
| Push p50 on the other shards, same periods | 27, 23, 42 ms | |
| Three copies of everything, the 30 s grace period included | 177 s | 600 s |
| Restart of an idle node after SIGKILL, to `/readyz`, warm page cache | 1.3 to 2.2 s | 10 s |
| CPU of an idle node and its workers, over 120 s after that restart, without scrapes | 1.2 to 1.4% of a core | 2% |
| Memory of that node process | 260 to 380 MB | |
| Closed-loop operations/s without and with the idle repositories | 6,070, 9,480 | within 20% |

The run without idle repositories was the first on newly started machines, so its lower throughput says
only that their cost is smaller than the variation between runs. An earlier build gave 7,840 and 7,625.

The failover times come from a generator patched to log every push with its shard. They count from
the first request that stalled, and cover the sessions' repositories, not the idle ones. The lost
machine's shards are taken to be the 17 with a push above 0.7 s; no other shard had one above 0.1 s.
Ownership was checked only through the answers.

## Sizing for 40 million repositories (extrapolation)

No cluster of this size was run. The table scales these measurements linearly: 16 KB of disk for a replica
with one small push, at most 0.65 KB of node memory for an idle replica, 1.1 ms of CPU for an operation,
and 430 actors in a worker's memory. It assumes the peak rate and 900,000 active repositories.

| For each machine | 100 machines | 200 machines | 1,000 machines |
| --- | --: | --: | --: |
| Repositories owned | 400,000 | 200,000 | 40,000 |
| Replicas stored, and inodes | 1,200,000 | 600,000 | 120,000 |
| Minimum disk, before content, cache and log | 19 GB | 10 GB | 2 GB |
| Memory of an idle node | 0.8 GB | 0.4 GB | 0.1 GB |
| `--workers` that hold every active repository, and their memory limit | 21; 2.7 GB | 11; 1.4 GB | 3; 0.4 GB |
| Cores at peak, without the network's or a reserve | 1.2 | 0.6 | 0.12 |
| Outgoing traffic at peak | 39 MB/s | 20 MB/s | 4 MB/s |

Fewer workers also work: the peak run held a third of its active repositories in memory. Double the cores
for 1,000 machines, whose load is close to that of the [node count](#node-count) runs.
