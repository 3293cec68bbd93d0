# Growing a default cluster from three machines

**Question.** A cluster is created with default settings on three one-core machines, which then hold all 8,192 shards. Many machines start at once and join.
Do the three keep serving while they send everything, how long does that take, and do the owners end within 20% of even? Processes on one machine share
its idle cores and have no network, so they cannot show a sender that has one core and a slow link.

**Answer.** With 100 nodes they did. With 973 nodes the cluster of 6721651 stopped serving, for four reasons that are now removed. [Two later runs](#the-large-run)
grew to 973 and 995 nodes unaided, and refused no request. **1,000 machines were not available, so the largest had 499.**

## Method

100 virtual machines had one core and 4 GiB, in three zones, and a generator had four cores. Their packets pass through a tunnel on the same core, and their hosts withheld up to a
third of it, so a saturated seed got only 0.2 to 0.5 cores. The seeds ran one node each. The other machines ran one node, or ten with `--cgroup=off`. All of those started within a second.
The cluster had 8,000 written forks in the first run and 2,000 in the others, so it moved almost no data. Each row is one run, and the machines differ between rows.

```sh
bench session --urls ALL --check-readiness --batch-setup --parents shared/b1 --zipf 0 --sessions 500 --rate 60 --echo-port 8402 --start-at TIME
bench rebalance --urls SEEDS --live-nodes 973 --start-at TIME
```

| Run | Nodes | Change | All joined, s | Moves a second | Result |
|--:|--:|---|--:|--:|---|
| 1 | 100 | None; 80 operations/s | 13 | 75, and 15 near the end | No refusal. Balanced after 451 s, with 81 to 86 leaderships. Push p99 2.2 s |
| 2 | 973 | A heartbeat visits only its sender's replicas; faster steps | Never | 0 | **Outage.** 8 nodes had joined after 111 s, and no shard had a leader |
| 3 | 973 | Seeds queue their handshakes | 136 | 37, falling to 23 | 17 of 25,700 requests refused, all during the joins. Stopped at 67% |
| 4 | 973 | No balancing during joins; a higher limit for a node far above the mean | 77 | About 45 | Up to 1,027 moves at once, and hundreds of leaderless shards. Stopped |
| 5 | 973 | At most 256 moves | 126 | About 30, then 0 | **Outage** from 145 s, with 2,555 moves |
| 6 | 973 | At most 24 receivers; waiting moves count; campaigns back off | 91 | 120 | No refusal, but the receivers were overfilled and had to send again. Stopped |
| 7 | 973 | A receiver stops at 95% of the mean | 77 | 90, and 8 after 350 s | No refusal in 400 s. Push p99 1.1 s, and 83 ms for the control. 78 replicas on the fullest node at 592 s |
| 7 | | Restarted with receivers that fill to the mean | | | Balanced 97 s after the restart |

| After the growth | 100 nodes | 973 nodes on 100 cores | Target |
|---|--:|--:|--:|
| Listing, slowest of ten | 0.68 s | 0.77 s | 1 s |
| Revocation, slowest of ten | **1.6 s** | **1.6 s** | 1 s |
| Simultaneous restart: last node ready; every shard has three copies | 3.4 s; about 5 s | 56 s; **85 s** | 60 s |
| Idle CPU of the median node, in the 25 s after ten revocations | **2.0%** | Not measured | 1.5% |

## The causes

1. **Joins had no bound.** Each new node dialed all three seeds every second. One seed accepted 50,000 connections and computed 11,800 handshakes for 970 callers, and
   each caller that got through downloaded the map. A seed of a running cluster now lets such handshakes wait, and serves 8 a second for each core. Refusing them was rejected: a refusal
   costs a connection, and those alone saturated the tunnel.
2. **A move that waited made room for another.** That is right for a repair. But when overload made shards leaderless, the planner added 2,300 optional moves to them.
3. **A sender pays for each receiver, not for each move.** 256 moves to 256 nodes mean as many handshakes, and heartbeats with each. The wrong guess was that joins were the only
   problem: run 5 postponed the moves until they had ended, and failed worse. Run 4 had filled a few early nodes by accident, at 80 moves a second, which showed the cause.
4. **Campaigns did not back off.** 8,192 leaderless replicas each campaigned three times a second, which took a third of a seed's CPU time. The gain of the backoff was not measured alone.

The limit of a node also fell with its replicas, so the seeds emptied ever more slowly. A planner test that completes all moves of a round together missed the overfilling of run 6. The test now completes half of them.

## The large run

The question for 1,000 machines was whether the seeds cope when every peer is a separate machine. The provider refused a cluster of more than 500, so the run had 499 one-core machines
and one generator. The three seeds ran one node each, and the others two, with `--cgroup=off`. A rehearsal repeated run 7. Both used e0985b5a, in which balancing waits for
joins under any placement leader, and each ran once. The network was the same tunnel. It delays the first packet to a peer that has been silent for half a minute.

| 60 operations/s for 480 s, 2,000 written forks | 973 nodes on 100 machines | 995 nodes on 499 machines | Target |
|---|--:|--:|--:|
| All joined; balanced, s | 61; 356 | 74; 412 | |
| Refused, failed or wrong, of 29,000 | 0 | 0 | 0 |
| Push p99; the control's, ms | 680; 164 | 967; 287 | |
| Leaderships of a node, with a mean of 8.4 and 8.2 | 8 to 9 | 7 to 9 | Within 20% |
| Restart after SIGKILL: every shard has a leader; three copies, s | 30; 31 | 4.3; 6.2 | 60 |
| Idle CPU of a node and its workers for 30 s: median machine; highest | 0.6%; **1.5%** | 0.7%; **2.2%** | 1.5% |
| Slowest of ten listings, s | **1.3** | 0.43, and 0.52 after the restart | 1 |
| Slowest of ten revocations, s | **1.1** | 0.77, and **1.4** after the restart | 1 |

One of the 499 machines exceeded the target for idle CPU. The rehearsal's listings and revocations ran beside the load. The restart had a warm page cache.

## What stands in the way

- While moves change the groups of two nodes, their digests differ, and all their groups stay awake. That is about a third of a seed's CPU time. Tolerating a difference for some seconds
  would delay the elections that depend on it, and was not built.
- A revocation still writes to every shard.
- In the planner alone, filling few nodes at a time raises the median number of peers from 31 to 38 for 100 nodes, and lowers it from 32 to 25 for 973.

## Changes after these runs

| Problem | Change | Evidence |
|---|---|---|
| In runs 6 and 7 moves went on during the joins. Only the leader knew the nodes of the wave, and shard 0 had presumably changed its leader | All balancing waits, for 200 ms for each empty node in the map and at most 10 s. A new leader counts from the start of its term | A unit test |
| A seed also led shard 0 until the end, so it received every report and ran the planner | Shard 0 gets its five voters during the joins, and prefers one that leads 256 shards fewer | With 70 processes, a new node planned 628 of the first 630 rounds. The gain was not measured |
| The limit of a seed was half its surplus, so the last 3% of the moves took a sixth of the time | The limit equals the surplus | In the planner alone, with moves of 2 to 4 rounds, 1,000 nodes took 357 rounds instead of 382. The tail fell from about 60 rounds to 35 |

The planner alone keeps about 73 moves a round until the last node is filled. So the 8 moves a second of run 7 came from its receivers, which stopped at 95% of the mean.
One run of 70 processes on five shared cores was balanced after 185 s, with 116 to 118 leaderships, and refused none of 4,013 operations.

A grown cluster has nodes with only three peers, so the tree of a broadcast has up to seven levels instead of five. With 82 leaderships on each of 30 processes,
a revocation cost a node about 50 ms of CPU time, which does not explain the 1.6 s above. Those nodes used 2.4 to 5.1% of a core in the 25 s after ten revocations,
when every group checkpoints, and 0.8% after four minutes. So the 2.0% above was probably no idle figure.
