# Bottlenecks on separate machines

[scale-0b2bdf3.md](scale-0b2bdf3.md) has the method and the final figures.

## A burst stalled while the parent received pushes

On 100 nodes, with 30 pushes/s to 60 branches of the parent, forks slowed from 230/s to 45/s, and the
burst was unfinished after three minutes. Each push creates a snapshot, each node requested it separately,
and each request replayed the parent's log in one worker. The owner wrote 8.8 GB of RPCs in 40 s, and the
worker's 64 MB send queue filled, which also failed other shards' checkpoints.

Nodes now choose the replica by the snapshot's sequence number, and it caches the export. The next burst
took 14.7 s, but it had 10 pushes/s, so the two runs do not isolate the change.

An export still replayed the log and contained the whole layer, so the replicas wrote 1.9 GB. With
[deltas through a cache peer](../design/layer-distribution.md) and batched pins they wrote 42 MB of RPCs, and the parent's
push p99 fell from 1,999 to 145 ms. The peer that relays the deltas now sends 384 MB.

The same stall blocked `/metrics`: each scrape took the worker's mutex and then waited for its own timeout,
and 679 queued. The timeout now starts before the mutex is taken. No test covers concurrent scrapes.

## Too few workers for the active repositories

Four workers kept about 1,800 actors, and each node owned 2,960 sessions. Activations rose to 190/s a node,
worker CPU reached 0.67 cores a node, and the slowest machines refused requests. Loading actors was 26% of
a worker's profile. With `--workers 12` nothing was evicted and worker CPU was 0.42 cores. A 20 s trial with
1,200 sessions a node had shown none of this. Once activation was cheaper, the default of
two workers carried 2,650 sessions a node with 114 activations/s and 0.29 cores.

## Latency

The first guess was that clones delayed small packets in the tunnel. A baseline of 64 files removed 98% of
the clone bytes, but push p50 only fell from 186 to 125 ms, and a TCP connect still took 10 ms at p50 and
78 ms at p99. The packet rate seems to matter more. Nodes write 5.8 transport batches for an operation, those
to workers included, and system calls are 35% of a node's profile.

One of 60 generator machines could not sustain its rate and raised the merged push p99 from 0.63 to 6.6 s.
Later runs excluded it.

The 12-worker run had a p99 of 1.4 s although the guests were only 72% busy. Three observations explained it:

- **The guest does not see all of its load.** The hypervisor's work counts against the machine's cores. Guests
  that were about 62% busy measured 88% from outside, so the cluster had been close to saturation.
- **A few machines set the p99.** The median machine answered an advertisement in 76 ms. The four with the least
  idle time, and 0.42 to 0.55 cores of steal, took 297 to 717 ms. An operation involves three machines.
- **The network alone has such a tail.** On 7 machines, a connect and seven echoes had a p99 of 141 to 883 ms
  while pushes had 135 to 991 ms.

Each setting below ran for 16 s on those 7 4-core machines at 850 operations/s each. The ranges cover
three generators. One machine's steal varied from 0.36 to 1.13 cores, which moved p99 more than a setting could.

| Setting | Push p50, ms | Push p99, ms | Cores of a typical node |
| --- | --- | --- | --- |
| Default, with BBR | 45 to 53 | 244 to 315 | 1.00 |
| CUBIC | 37 to 46 | 211 to 332 | 1.02 |
| CUBIC and `--cpus 2` | 42 to 55 | 410 to 631 | 0.93 |
| CUBIC and `--cpus 1` | 68 to 86 | 459 to 991 | 0.77 |
| Default again | 43 to 61 | 135 to 162 | 1.02 |

None was adopted. Smaller machines did not help either. Push p99 was under 50 ms only on 1-core machines with at
most 33 operations/s each and a 64-file baseline; the peak would need 3,400 of them. 2-core machines gave 52 ms at 50 operations/s
and 73 to 84 ms at 200. 8-core machines were not compared.

What did help was distance from saturation. With 111 machines instead of 100, and 1.09 ms of CPU for an operation
instead of 1.21, push p50 fell from 236 to 100 ms and p99 from 1,458 to 532 ms. One run cannot separate the two
changes. A server still handles 31 packets for an operation.

Requests of just over 1 s are TCP handshakes with a lost packet. A generator retransmitted 63 SYNs while one server
retransmitted 65 SYN-ACKs, no listen queue overflowed, and the echo probe has the same outliers.

The setup of the peak run, a closed loop of 9,000 clients, had 289,000 requests refused and retried.

## Idle CPU

An idle node with 48 replicas used 3.8% of a core, 1.2% of it in workers. Checking one database a minute on each
replica, instead of one every 10 s, brought the workers to 0.3% with 64 replicas. A pass over a shard of
12,500 repositories now takes 9 days. The node process still used 2.2 to 2.6%.

Half of that was the Go scheduler: each timer costs about six context switches. The figures are for the node
process on four 8-core machines, each owning 200,000 repositories, over 30 s after a restart.

| Change, cumulative | Share of a core | Context switches/s |
| --- | --- | --- |
| None | 1.8, 2.0, 2.1, 2.6% | 138 to 181 |
| Skip the Raft ticks between heartbeats, and free log segments on the heartbeat's timer | 1.5, 1.8, 1.9, 2.1% | 133 to 149 |
| Stop Pebble's 100 ms ticker, and cache the list of stored shards | 1.2, 1.2, 1.3, 2.3% | 86 to 104 |
| The same on four other machines, over 120 s | 1.0, 1.1, 1.2, 1.3% | 83 to 90 |

The ticks were expected to be most of the cost. After they were skipped, `perf record -e context-switches` still
showed a 100 ms period, which was Pebble's compaction scheduler. The search for orphaned shards, every 15 s, was
14% of the profile because each seek decompressed a large block. Skipping ticks delays the failover of an idle
shard: at most 1.38 s in the simulation, against 1.20 s.

## Leaderless shards during a recovery

While a lost zone's replicas were replaced, `/v1/cluster` counted one to four leaderless shards. That happened only
in samples taken while hundreds of shards moved or leaders were rebalanced. Nodes answer at different moments, so a
leadership transfer can show two terms and no leader with a quorum. Such shards are now observed again after
100 ms. The next zone loss had none in the 14 samples during its moves.

## The run on 400 machines failed

The first `init` timed out after 100 s because its machine had lost tunnel links to about 40 nodes. The script
did not report that until the generators had given up, which used most of the time available. A second `init`,
from another machine, took 22 s. Then one server lost its links to most machines. Nine generators timed out in setup,
five were still running at the deadline, and the total load is unknown. The logs were not collected.

The likely cause of the setup failures is that the server kept enough links to lead its shards. A gateway that
cannot reach a leader does not relay through a follower, so those shards stay unavailable through it.

## The load generator

- A failed first scrape made it count a node's CPU time since the node's start. The first successful scrape
  is now the reference.
- Every generator scraped every node every 2 s. The period now grows with the node count.
