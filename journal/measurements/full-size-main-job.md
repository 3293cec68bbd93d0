# Where the time goes in the main job at full size

**Question.** One 32-core machine carries a tenth of the user's peak, over loopback. With 110,000 operations/s, 900,000 live sessions and
client TLS on separate machines, are the machines computing, sending, writing or waiting, and which ones set the tail?

**Answer for e6fe616: the typical machine waited, for the five slowest of 60.** The cluster completed about 75,000 of the 111,200 operations offered each second,
while the median server had a third of its cores idle. No answer was wrong.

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
