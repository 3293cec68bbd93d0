# Slow nodes

## Problem

In [the run at full size](../measurements/full-size-main-job.md), five of 60 machines had less CPU time than the others. They kept their share of the
leaderships, and set the tail and the throughput of the whole cluster. [Node health](node-health.md) sees only stalls of seconds, and takes a node out altogether.

This is the first design. A node now [gives up its clients first](withdrawal.md), which also changed the thresholds and times below.

## Invariant

Capacity only selects who is asked to lead and who is asked first. Every transfer is an ordinary one, after the usual checks of extents and disk space, and every
read still compares the follower's actual term. The map, the replicas and the votes do not change. Moves, full disks and faults also transfer leaderships. They win,
because a slow node may refuse only a transfer whose sender can go on leading. Releases before cluster version 5 would return each shard at once, so nothing moves before the rise.

## The signal

| Option | Verdict |
|---|---|
| Steal time, pressure stall information, cgroup throttling | Each sees one cause, and none a slower processor or a slow network stack. Several nodes on one machine share the first two |
| CPU usage | A machine that loses half of its time looks half idle to the process |
| The runtime's scheduling delay, or a late timer | A goroutine that a timer wakes runs next. Messages wait in the sockets, which a busy runtime rarely polls |
| The latency of requests | It mixes the node with its followers and with the cost of each request |
| **The round trip of a probe, less the shortest one to that peer** | Chosen. It includes every cause. Two peers are probed at once and the first response counts, so a slow peer does not show, even with three nodes |

A loaded node sends 20 probes a second, which also carry the reports. An idle one sends none.

## Who decides

| Option | Verdict |
|---|---|
| The placement leader reorders the preferred leaders in the map | With 1,000 nodes a report arrives every 5 s, every change goes to all nodes, and the placement leader can be the slow node |
| **Each node compares itself with the 2 to 32 peers that could take over** | Chosen. It needs no stored state, and costs the same at every size |

A node publishes one number, its leader share. Each shard has a fixed rank at each node, so both sides know which shards the share covers, and a small change moves few.

## What the model showed

The model in `internal/cluster/capacity` runs the real policy and layout with 3 to 1,000 nodes, noisy delays, stalls and reports of up to three steps ago.

- When all nodes became slow together, each compared its new delay with the others' old ones, and 1.2 to 1.6 transfers happened for each shard. Now a report carries the
  latest delay at once, and a node believes its own only after four steps. No shard moves.
- With three nodes, a random choice between the followers gave one of them 13 of 16 shards. So did choosing by load, when one report of the other showed a stall. A successor now gets
  at most half a node's requests until its reports show them.
- Two of four nodes once became unready in the same step. A node now counts every peer whose share is below 1 as absent, which it has known for several steps.

## The gateways

A gateway shares no shard with most nodes, so it learns from its own calls. It keeps a decaying average of how long each node's term report arrived after the leader's
response, and asks the other follower if that is less than half. Both have the same term, so the change needs no message.

With 8,192 shards, a gateway uses a route only every 15 s, and would learn of each of 680 transfers from the slow node itself. After one slow redirect, it therefore asks another
replica first, once for each route. A redirect by such a replica does not count, or the mark would spread through a loaded cluster.

The rule about slow redirects has since been replaced: [responses list new leaders](leader-changes.md), and [either follower confirms a read](second-follower.md).

## The slow node's own clients

Without its leaderships, a node at 40% speed was still saturated by the handshakes and requests of its own clients.

| Option | Verdict |
|---|---|
| Refuse sooner than the limiter's 2 s | Not done. A refusal costs a third of an operation, Git does not retry, and a balancer that counts connections would send more |
| Redirect the client | Behind a load balancer, the other nodes' URLs may be unreachable |
| Unready while slow | A node that is only somewhat slow would block rolling updates for ever |
| **Unready for a doubling time, if it leads nothing, is still slow, and refuses** | Chosen, and since [replaced](withdrawal.md) |

## Measurements

A quiet 32-core machine ran `bench slow-node --sessions 6000 --rate 6500`: 12 nodes with a core each, 8,192 shards and client TLS, at 68% of their saturation. One node kept 40% of
its core. The figures are for 14 to 18 s that began 5 to 6 s after the slowdown, in three runs each. The last column adds `--check-readiness`, and had a longer warm-up. Its first run had a busy host.

| | Before | Leaderships and routing | And readiness |
|---|--:|--:|--:|
| p99 through healthy gateways, ms | 1,360; 1,114; 713 | 119; 116; 113 | 110; 64; 71 |
| p99 before the slowdown | 283; 184; 178 | 166; 141; 221 | 137; 75; 67 |
| p99 of all completed operations | 1,507; 1,655; 1,098 | 1,163; 279; 1,425 | 2,130; 182; 291 |
| Refused, all by the slow gateway | 6,299; 4,932; 5,400 | 1,556; 1,046; 3,569 | 490; 0; 31 |
| p99 through healthy gateways in the first 5 to 6 s | 1,360; 705; 623 | 430; 754; 1,409 | 590; 365; 332 |
| Repeated reads | 2,703; 4,333; 2,956 | 1,550; 1,374; 1,734 | 1,677; 1,542; 1,420 |

- In the first two columns, the time before the slowdown includes the work that follows the setup. The third is the better control.
- The transfers and the routing were not measured apart.
- The slow node's delay was 10 to 230 ms, beside about 1 ms. Its share reached 0 within about 4 s. That took 670 to 800 elections and about 400 activations, for the 500 sessions that it owned.
- At saturation with equal nodes (`bench fleet --pin-nodes --sessions 2000`), no leadership moved. The main job had 939 and 925 operations/s for each core, against 921 and 911 before. A third pair ran on the busy host, and gave 760 against 302.
- No voter was demoted, before or after, so these runs do not reproduce the 350 demotions. That rule is unchanged: it needs 2 s of silence, and a third vote is worth its two log entries. A promoted node that is
  still slow now refuses the leaderships.

## What remains

- Without a load balancer, the slow gateway keeps refusing. [The later design](withdrawal.md#what-remains) lists what remains with one.
- The probe sees the node's process. A node whose workers or disk alone are slow keeps its leaderships.
- A hot shard stays even on a machine that is slow for another reason.
