# Distributing and following the placement map

## Problem

A thousand nodes need the map without flooding its leader, must serve while that leader is missing,
and act on copies of different ages. A node that trusts an old copy could destroy a needed replica.

## Decisions

The rejected options were reasoned about, not built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Map updates | Long polling: the transport pings while a call is outstanding, so every idle node would ping the leader. Push: the leader needs state for each node | Each node sends a report, and the response has the records newer than its version. The interval grows with the node count, to at most 200 reports/s when idle and 1,000 during changes. A group's leader tells a new replica directly |
| Liveness | Gossip: suspicion takes 12 to 72 s at 1,000 nodes, and replica peers already exchange heartbeats | The majority of a node's replica peers, then the node's own report. The grace period runs on the leader's monotonic clock |
| Destroying a replica | Trusting the cached map | The group's leader confirms with a quorum that the node is outside the committed membership. A lock on that node blocks its promotion until the replica is gone |
| `GET /v1/cluster` | Answering from periodic reports: for seconds after a crash it would show no under-replication, and a script would restart the next node | The placement leader asks every node after the request arrives. Concurrent requests share one round |
| Address changes | Only through the map: it needs a quorum among nodes that may all have moved | Seeds also relay announced addresses. The later process wins |
| Bootstrap | A flag or a file on the node: a restored disk would bootstrap again | `gitfleet init` stages the map in memory on empty nodes, then activates it |

## Measurements

`gitfleet cluster --nodes N --grace-period=3s --checkpoint-bytes=32MiB` with empty shards, on one
32-vCPU guest that other work kept at a load average of 55 to 140. Each cell lists two runs.

| | 64 nodes | 128 nodes |
| --- | --- | --- |
| Start until writes are accepted | 1.6 s, 2.1 s | 2.4 s, 4.2 s |
| Idle CPU of the median node with its workers, of one core | 1.7%, 1.0% | 2.0%, 1.2% |
| Idle CPU of the placement leader | 2.8%, 1.5% | 5.0%, 2.3% |
| Reports a second at the leader | 64, 64 | 137, 129 |
| Connections of the median node | 43, 41 | 35, 36 |
| Connections of the placement leader | 86, 82 | 137, 141 |
| `GET /v1/cluster` | 23 ms, 45 ms | 46 ms, 53 ms |
| Placement leader killed, until every shard has a leader | 1.1 s, 1.2 s | 1.2 s, 1.6 s |
| The same, until three copies (3 s is the grace period) | 5.6 s, 6.1 s | 6.0 s, not within 60 s |

An idle profile is mostly scheduler wake-ups (39%) and connection writes and reads (40%). A node has
18 peers; the other connections are probably to the five seeds and from pairs that dialed each other
at once. The placement leader misses the target of 2% idle CPU.

In the run that did not recover, the load average rose to 300 and groups lost their quorums 539
times. The guest stayed at that load after the cluster had stopped, and in the other run the nodes
used at most 4.5 cores during recovery. So starvation by other work is the likely cause, but it was
not proven.

Two runs of `bench session`, through one node that stayed up, had no refused, failed or wrong operation:

| Load | Events | Slowest operation |
| --- | --- | --- |
| 1,500 operations/s for 90 s | 14 restarts by SIGTERM, growth from 3 to 9 nodes (3.6 s), draining 6 nodes (4.8 s) | 0.8 s |
| 600 operations/s for 140 s, 6 nodes, grace period 1 s | 37 kills, pauses and emptied disks, each longer than the grace period | 2.6 s |

## Failures found

- Force-recover directly after a double failure did nothing. The survivor had not yet noticed that
  its leader was gone, and ignored the order. The handler now waits for that first.
- One unanswered ping aborted `init` on 128 nodes halfway through. Both phases are idempotent and are
  now retried. A node that crashes between the phases still loses its staged map; if all three
  replicas of a shard do, the empty cluster has to be created again.

## Leadership and free disk space

An owner below its free-space watermark answered 429 for as long as it could write its log. There were three options:

- Declare the node unable to lead in the Raft layer, as for a stalled disk. If all replicas are full, nobody campaigns,
  and the deletions that would free space are impossible.
- Record free space in the map. The system shard may be on the full disks.
- Let the leader ask each voter whether it has at least 128 MiB more than itself, once it is below 1 GiB. This was chosen.
  The preferred leader takes over again with 1,152 MiB, or with as much as the current one.

With one of three nodes on a file system that was filled to 300 MB free, the leader counts went from 16, 16, 17 to
0, 26, 23 within 3 s, 200 creations succeeded, and the counts returned within 3 s of freeing the space.

## The latency of other repositories during a failure

`bench/failover.sh` reports the failed node's repositories apart from the others, which exposed two effects. The figures are
single runs of five nodes on 3 vCPUs of a busy guest at 1,000 operations/s, where the usual p99 of a second is 10 to 20 ms.

- A leader confirms a read with one follower, and avoided a silent one only after 32 unanswered batches. Those reads waited
  for the next tick, and the p99 of the fault's first second was 130 ms. A follower is now avoided once it is 3 batches
  behind another, and that second has 15 to 18 ms.
- Re-replication raised the p99 to 63 to 79 ms for three seconds. Each of eight moving shards copied eight databases at once.
  A shard now starts with one copy and adds one each second. That gave 37 to 86 ms for seven seconds, so no gain where the CPU
  is the limit. It was not compared on a machine with spare CPUs. `--max-moves 1` kept the p99 within 1.7 times on 12 vCPUs,
  and took 24 s instead of 4.
