# The reconnection storm

## Problem

On 950 machines, the seeds of 679e562 and then the replicas of shard 0 spent 82% of their CPU on handshakes, and placement
committed nothing for 168 s. Reading the code gave these feedback loops:

1. Up to 1,024 handshakes were runnable at once. A TLS 1.3 client is done before its server, so it sent a call, heard nothing for
   1.2 s, closed the connection and dialed again.
2. The server computed handshakes whose clients had already left.
3. A dial that took 600 ms added two relayed dials.
4. A failed report went to all three replicas of shard 0 and then to every seed.
5. The overloaded node failed its own dial probe, declared a fault and closed the connections that worked.

## Changes

| Loop | Change | Rejected without building |
| --- | --- | --- |
| 1 | A handshake takes one of two slots a core and yields once before it computes. Only its first step queues | A slot held for the whole handshake lets silent clients block all others. A fixed rate does not adapt to a slow node. Queueing the last step too would keep the loop |
| 2 | The server drops a queued handshake whose socket the client has closed | |
| 3 | A relay is tried only if TCP does not connect, the handshake fails or times out, or an established connection fell silent. The relay first pings the target | |
| 4 | Reports go through two delegates for each section. Discovery asks one replica peer, and a seed only about 32 times a round in the whole cluster | Batching at the delegate needs state and a second report format. Sections by position in the map would change at every join |
| 5 | See [node-health.md](node-health.md#shared-symptoms) | |

A node that has prepared the first map also no longer downloads it again from a seed, which would be about 700 MB at 1,000 nodes.
`init` itself still sends the whole map to each node.

## What the test found

`test/storm` was written after most of these changes, so it has no figure for 679e562, and only one change was measured alone.

Its first run passed formation, the loss of the leader and the restart, and then collapsed when all nodes called the three slow seeds:
after two minutes, 635 of 2,982 callers had had no answer. The process with the 994 nodes was itself saturated, so connections fell
silent everywhere. Each silence started two relayed dials of two handshakes each. The guess that a budget of 8 relay dials a second
for each node would contain that was wrong. Once a relay pinged the target on its established connection first, the phase took 8 s
and about 1,050 handshakes on each seed. Each version ran once before the comparison; a later run gave 7 s.

The relay must not dial for that check. Its own failure would make it ask two further relays, and so on through the cluster.

## Audit of retries, probes and timeouts

The question for each was whether it adds load to something that is already slow. The list comes from a search for sleeps, timers and
retry constants; loops of features that were added afterwards are not in it.

| Mechanism | Before | Now |
| --- | --- | --- |
| Redial | Every 50 ms | `wait.Backoff` to 1 s |
| Relay dial | 32 a second, also for slow peers | 8 a second, after the relay's ping |
| Stream dial over a silent link | Each waited 5 s and then used a relay | Relay first for 10 s after such a failure |
| Test of the direct link beside a relayed one | Doubling | With jitter |
| Dial probe | Four handshakes a second, and every 100 ms while failing | Only after a failed dial; skipped while handshakes complete |
| Comparison of stalls | Five random nodes every 250 ms, often on new connections | Replica peers every 900 ms |
| Start of a fault | Closed all connections, so every peer redialed | Fails the running calls and streams |
| Placement rounds | In step on nodes that started together | With jitter |
| Administrative calls during an election | Every 20 ms | Backoff to 500 ms |
| `init` | One node at a time, every 25 ms | 128 at a time, backoff to 1 ms for each node |
| Router | Every 80 ms for 10 s | Backoff with jitter, to a twentieth of the failure's duration. Skips a leader that the map lists as down |
| New plan of a fetch; resumed pack | Two copies of a doubling loop | One backoff with a 5 s budget |
| Negotiation for keepalives | Every second | Backoff |
| Collection, expiry, recovery, copying of extents | Every second for each shard | Backoff to 4 s |
| Restart of a worker | Every 100 ms | Backoff to 500 ms |
| Hedged reads | Only after the source reports a stall | Kept |
| Pings; Raft heartbeats, report requests and elections | Constant rate, or backoff, on established connections | Kept |
| Chunk read during a dial | Polls local state every 50 ms | Kept: it sends nothing |
| Pull of an extent | Three rounds without progress | Kept |
| Log sync, accept, directory lock, extent scan | Local, at a fixed interval | Kept |
| Polls of a forced recovery and of `drain` | Every 100 and 250 ms, one call at a time | Kept |
| Go client | Its own backoff with jitter and `Retry-After` | Kept |
| Read whose follower answers late | Repeated once with ReadIndex | **Open:** it repeated 0.7 to 1.6 reads for 100 operations on 250 machines. The load goes to the leader, not to the slow follower |
| Traffic chart of the status page | One node calls all others | **Open** |

## The behavior in release 0.5

### How control traffic stays small

Each node exchanges heartbeats with about 18 **replica peers**, whatever the size of the cluster. It also sends a periodic report
to the placement leader, and the answer carries the changes of the placement map.

A cluster of more than 32 nodes is divided into **sections** of about 16 to 32 nodes. Two nodes of each section, its **delegates**,
forward the reports and collect the section's status. The leader of 1,000 nodes therefore needs 64 connections for control. A node
calls the leader itself only if it reaches neither delegate. Without a leader, it gets the map from a replica peer and rarely from a seed.

Listings and the status page's traffic figures travel through a tree of replica peers, so they open no connection.

Client requests still connect any gateway to any owner. A node starts few TLS handshakes at a time and serves its established
connections between them. Failed dials and calls are repeated after growing, randomized delays.

### A thousand nodes on one machine

`go test ./test/storm` runs 994 real transports and placement services without replicas in one process, and six node processes.
Three of those are both the seeds and the replicas of shard 0, and get a fifth of a core each. The test bounds their handshakes.
On two cores of a busy machine:

| Event | Time until the leader has 1,000 reports and a correct status | Handshakes of the busiest seed |
|---|---|---|
| Start and `init` | 15 s | 1,224 |
| Loss of the idle leader | 8 s | 60 |
| Restart of all nodes | 15 s | 236 |
| Every node calls every seed for the first time | 7 s | 1,013 |
| Loss of the leader under those calls | 6 s | 7 |
