# Confirming a read without a round

## Problem

An operation of the main job makes 1.4 reads, and each waited for a ReadIndex round. A build that confirmed
nothing used 8% less CPU per operation, which bounds the gain. Each round also adds a round trip.

## Options

| Option | Outcome |
| --- | --- |
| Leader leases | Rejected: safety would depend on clocks |
| No round for a fetch that follows an advertisement on its connection | Rejected. A proxy's pooled connection can put any time between the two, and a deposed leader would then accept a revoked token. It covers only a quarter of the reads |
| **The gateway's own replica reports its term** (0498853) | Kept: 3.6% less CPU on three nodes, [time-sliced](../measurements/main-job.md#method) |

A round asks a follower for one fact: that it has not voted in a later term since the read arrived. If the gateway
holds a replica, it reads that replica's term after the request arrived and sends it along. A leader that is still in
this term, and forms a quorum with the reporting node, answers at once. A replica that still waits for the
[stale-disk reports](stale-disks.md) reports no term, just as it would not answer a round.

The simulation takes a term report from a random node for each read. With the comparison of terms removed, it reported
stale reads in 3 of 3,000 histories.

## Any gateway

That term report needed a gateway that is a follower: two reads in three on three nodes, two in a hundred on a hundred.
Every other read took two round trips in series.

| Option | Outcome |
| --- | --- |
| Gateway to follower to leader to gateway | Not built. Three messages instead of four, but one and a half round trips |
| Both at once, and the leader returns its term and voters | Not built. It changes every response, errors included |
| **Both at once, and the gateway names the answer that it expects** | Chosen. The leader's code is unchanged, also in 0b2bdf3 |

The gateway remembers one follower's term for each shard and sends it as the term report. It asks that follower at the same
time, and uses the leader's response only if the answer is the same. Terms never fall, so the order of the two answers
does not matter. After any other answer, or none within 25 ms of the leader's, it repeats the read without a term report.
A gateway that is a follower asks itself, which is the old case.

With 100 ms between nodes, through a node without a replica, a read fell from 2.06 round trips to 1.04, a fetch from
4.11 to 2.07 and a push from 4.14 to 3.15. The number of messages is the same, and CPU did not change measurably.

The leader now [returns its term and voters](second-follower.md) after all, so that either follower can confirm.
