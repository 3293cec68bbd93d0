# Where the time goes in the main job at full size

**Question.** One 32-core machine carries a tenth of the user's peak, over loopback. With 110,000 operations/s, 900,000 live sessions and
client TLS on separate machines, are the machines computing, sending, writing or waiting, and which ones set the tail?

**Answer for e6fe616: the typical machine waited, for the five slowest of 60.** The cluster completed about 75,000 of the 111,200 operations offered each second,
while the median server had a third of its cores idle. No answer was wrong.

**Answer for f6be779, which has the proxy and moves leaderships off slow nodes:** about 95,000 a second with plain git, and all but 0.5% through proxies. Both miss the
limits on p99. See [the second table](#the-table-after-the-changes).

## Method

60 servers and 40 generators were virtual machines with 8 vCPUs and 32 GiB. Each server ran one node with default settings, cgroups and client TLS, in one of three
zones, with 960 shards in all. Every packet passes through a tunnel in user space on the machine's own cores, and an idle round trip takes 2 ms. The machines
share their hosts with other tenants. Each row is one run.

```sh
bench sample > samples.json                          # on every machine
bench echo :8402                                     # on every server
bench session --urls ... --batch-setup --parents ... --zipf 0 --sessions 22500 --clients 2000 --rate 2780 \
    --warmup 10s --duration 170s --echo-port 8402 --start-at TIME --json FILE    # on every generator
bench merge FILE...
bench machines --start-at TIME --duration 150s samples.json...
```

The run at half load followed on the same cluster, with 4,000 sessions for each generator and a window of 30 s. The small run had three servers and two generators
with the same load and sessions for each machine, for 30 s. It stored no idle repositories, nor did the others.

## The table

| | Small: 5,560/s | Full size: 111,200/s | Half: 55,600/s |
|---|--:|--:|--:|
| Live sessions | 45,000 | 900,000 | 160,000 |
| Completed; refused; failed or never sent | All | 13.3 million; 0.87 million; 4.6 million | 1.6 million; 3,098; 0 |
| **Time taken**, s | 30 | 170, and 75 more for the last request | 30, and 6 more |
| **Least time** for the completed work, s: gitfleet's floor; with the tunnel | 3.1; 8.5 | 12; 51 | 1.5; 8.0 |
| Setup, s: half of the generators; 90%; last | 36; 40; 40 | 96; 97; 98 | 12.6; 12.7; 12.7 |
| Window, s: the same | 30; 30; 30 | 215; 220; 245 | 31; 33; 36 |
| Final check and deletion, s: the same | 9; 12; 12 | 18; 21; 23 | 4.9; 5.2; 5.9 |
| Push p50; p99, ms | 35 to 39; 86 to 110 | 10,500; 17,300 | 63; 844 |
| Fetch p50; p99 | 33 to 38; 90 to 117 | 10,500; 17,800 | 70; 918 |
| Fork p50; p99 | 58 to 60; 128 to 135 | 10,900; 18,100 | 105; 893 |
| Control of eight bare round trips, p50; p99 | 24 to 30; 76 to 77 | 236; 5,240 | 47; 655 |
| **Cores of the median server.** Computing: node; workers | 2.32; 0.91 | 2.45; 0.69 | 1.64; 0.23 |
| Sending: the tunnel's processes; kernel threads | 1.08; 0.30 | 1.44; 0.33 | 1.33; 0.43 |
| Waiting for the disk | 0.10 | 0.12 | 0.06 |
| Withheld by the host: median; 90%; highest | 0.19; 0.57; 0.57 | 0.64; 2.5; 3.8 | 0.11; 0.94; 2.9 |
| Idle | 3.3 | 2.6 | 4.2 |
| gitfleet's CPU for an operation, µs | 1,750 | 2,500 | 2,060 |
| Packets for an operation | 28 | 44 | 41 |
| Disk: MB/s written; busy share | 17; 20% | 12; 25% | 10; 13% |

The least time divides the CPU time by all the servers' cores. The floor of 450 µs for an operation is the sum of estimates for the rows of a profile with ordinary git,
of which TLS and TCP are 185. The second figure adds what the tunnel and the kernel threads used in that run. The disks and the links were far from their limits.
Latency counts from the scheduled time, so the 10 s at full size are the generators' backlog, after which they drop a request.

## Why the last ones were last

**Slower machines with an equal share of the work.** The host withheld 3.5 to 3.8 of the 8 cores of three servers, and 2.0 to 2.9 of five more. Another needed 1.4
times the median's CPU for the same work. The three had 0.6 idle cores, and up to 6,600 open client connections where the median had 600.

| Share of the time of the logged slow requests; a stage can contain another | Full size | Half |
|---|--:|--:|
| Calls to the three slowest owners | 58% | 71% |
| Confirming the term with a follower | 7% | 11% |
| The gateway's queue | 6% | 1% |
| Replication | 3% | 13% |
| Workers | 2% | 2% |

A node logs at most ten slow requests a second, so these are samples. Three things made a slow machine everyone's problem:

1. **Nothing moves work off a slow node.** It keeps its sixtieth of the shards. The three slowest refused up to 840 requests a second, or lost their votes: 350 of 364
   demotions named them. They were then promoted and made leaders again, two of them 0.4 times a second. The other replicas of their shards had idle cores.
2. **A slow gateway holds its clients for seconds instead of refusing them.** One clone took 122 s. Clients with a bounded number of requests, as the generators and any
   harness are, then spend that number on a few machines, and stop using the fast ones. The control shows that part of this wait is in those machines' tunnels.
3. **A slow follower delays reads.** Gateways gave up on a follower's report 70 times a second each, and asked again.

## What the busy time is

- An operation costs 1.4 times as much on 60 servers as on three. Few calls are local, and nothing is batched: a node wrote 11,200 batches a second to peers and workers,
  which is 9 for an operation. System calls were 23% of the nodes' profile, the TLS handshake 24% and allocation 9%.
- A node held 9,300 of its 15,000 sessions' actors, at 54 KB each, in 19 workers, although the machine had 26 GiB free. It activated 361 a second, one for 3.5
  operations, and checkpoints updated 220 databases a second. The workers needed 550 µs for an operation, against 250 with 2,700 sessions for each node.

## What follows

| Finding | Change |
|---|---|
| The tail | Give leadership by measured capacity, hand it over before refusing, and do not return it to a node that is still slow. Confirm with the faster follower. Refuse early at a slow gateway |
| 44 packets and a handshake for an operation | The proxy, which also skips slow gateways |
| Messages between nodes | Send none that freshness does not need |
| Activations | Smaller actors, and workers sized by the machine's memory |

A wrong guess: the small run had 40% of its cores idle, and that seemed enough reserve for twenty times the machines. Its worst machine lost 0.6 cores, and the worst of
60 lost 3.8.

## The table after the changes

This is f6be779 on 100 other machines of the same kind, with the same load and the new default of 8,192 shards. Their idle round trip was 3 ms, and their hosts withheld
somewhat more. So the comparison with the first table is not an alternating one. For the second column, each generator ran six proxies with pack caches
(`--proxy-program gitfleet --proxies 6`). A first attempt missed its start time, because its setup took about 125 s, and left its 900,000 written repositories on the cluster.

| 111,200 operations/s offered, 900,000 live sessions | Plain git | Through proxies |
|---|--:|--:|
| Completed; refused; failed or never sent | 10.0 million; 0.56 million; 0.79 million | 8.9 million; 1,281; 45,071 |
| **Time taken**, s | 100, and 77 more for the last request | 80, and 8 more |
| **Least time** for the completed work, s: gitfleet's floor; with the tunnel | 9.4; 32 | 4.6; 19 |
| Setup, s: half of the generators; 90%; last | 95; 96; 122 | 97; 98; 105 |
| Window, s: the same | 141; 162; 177 | 79; 80; 88 |
| Final check and deletion, s: the same | 32; 49; 61 | 12; 14; 18 |
| Push p50; p99, ms | 3,570; 12,700 | 31; 10,900 |
| Fetch p50; p99 | 3,600; 13,200 | 25; 10,900 |
| Fork p50; p99 | 3,770; 12,600 | 70; 10,400 |
| p99 of all operations: half of the generators; 90%; highest | 7,340; 15,500; 17,300 | 152; 4,460; 11,800 |
| Control of eight bare round trips, p50; p99 | 141; 4,520 | Not run |
| **Cores of the median server.** Computing: node; workers | 2.36; 0.58 | 1.48; 0.61 |
| Sending: the tunnel's processes; kernel threads | 1.42; 0.37 | 1.07; 0.40 |
| Waiting for the disk | 0.11 | 0.12 |
| Withheld by the host: median; 90%; highest | 0.72; 2.5; 4.8 | 0.73; 2.8; 4.4 |
| Idle | 2.5 | 3.3 |
| gitfleet's CPU for an operation, µs | 1,860 | 1,090, and 990 in the proxies |
| Packets for an operation | 42 | 13 |
| MB/s that the median server sends | 65 | 8 |
| Nodes that had given up some leaderships; all | 15; 8 | 19; 10 |

The floor through proxies is 250 µs. The proxies' figure is from the machines' counters, over the same 70 s as the servers'.

**Plain git: the last ones were behind slow gateways.** The slowest machines gave up their leaderships. But clients still
chose those machines for one connection in 60, where the tunnel alone was overloaded: the control's p99.9 was 33 s. The two worst held 5,700 and 6,700 connections, and the five
slowest requests all went through one of them. The generators ignore `/readyz`, which a load balancer would follow. That is the next thing to measure.

**Proxies: the last ones were slow generators.** The host withheld 4.6 of the 8 cores of two generators, which fell 10 s behind their schedule. They sent
5% of the load, so they set the p99. Three more had a p99 of 4 to 8 s, and lost 1.4 to 2.6 cores; their cause was not found. The refusals that were
printed came from a proxy's own limit on connections. The median generator's p99 of 152 ms also misses the limit of 50.

**What stands in the way now**

| Measurement | Consequence |
|---|---|
| The tunnel and the kernel's threads use 0.6 to 0.7 of what gitfleet does, and the control's p99 exceeded 50 ms in every run | These machines cannot show the limits on latency. Reserve must cover the slowest machine, not the median |
| With proxies, four nodes received all the forks, 140 a second each | There were four baselines. A single one would put all 556 on one node |
| The median node won 0.4 to 0.5 elections a second, and with plain git retried 152 calls a second at a former leader | The withheld CPU moves between machines within minutes, and leaderships follow it. Gateways learn each move by a failed call |
| A proxied node still writes 8,800 batches a second, or 5 for an operation | Messages between nodes, and to workers, are the largest remaining cost of sending |
| Setup takes 96 s with and without proxies | Its 5,120 concurrent requests complete 19,000 a second, so each waits 270 ms. This was not profiled |
