# Confirming a read without a round

## Problem

An operation of the main job makes 1.4 reads, and each waited for a ReadIndex round. A build that confirmed
nothing used 8% less CPU per operation, which bounds the gain. Each round also adds a round trip.

## Options

| Option | Outcome |
| --- | --- |
| Leader leases | Rejected: safety would depend on clocks |
| No round for a fetch that follows an advertisement on its connection | Rejected. A proxy's pooled connection can put any time between the two, and a deposed leader would then accept a revoked token. It covers only a quarter of the reads |
| **The gateway's own replica is the witness** (0498853) | Kept: 3.6% less CPU on three nodes, [time-sliced](main-job.md#method) |

A round asks a follower for one fact: that it has not voted in a later term since the read arrived. If the gateway
holds a replica, it reads that replica's term after the request arrived and sends it along. A leader that is still in
this term, and forms a quorum with the witness, answers at once. A replica that still waits for the
[stale-disk reports](stale-disks.md) reports no term, just as it would not answer a round.

The simulation takes a witness from a random node for each read. With the comparison of terms removed, it reported
stale reads in 3 of 3,000 histories.

## Limit

The gateway must be a follower of the shard. That holds for two reads in three on three nodes, and for two in a
hundred on a hundred. Large clusters gain nothing and lose nothing.
