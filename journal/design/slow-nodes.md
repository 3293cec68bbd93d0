# Slow nodes

## Problem

In [the run at full size](../measurements/full-size-main-job.md), five of 60 machines had less CPU time than the others. They kept their share of the
leaderships, and set the tail and the throughput of the whole cluster. [Node health](node-health.md) sees only stalls of seconds, and takes a node out altogether.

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
