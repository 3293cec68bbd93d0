# Readers publish the seal of the audit log in one shard

**Problem.** A leader promises in memory that its records will follow a reader's cursor, [within a reservation](audit-seal-reservation.md). Its successor did not know that promise,
so it started above the reservation, and [its records were listed too late](../bugs/audit-log-out-of-order.md).

**Invariant.** No record is stored before a cursor that a reader has received, and the proof does not use the time. Within that, a sequence number is the time of its record.

| Option | Verdict |
|---|---|
| The new leader waits until the reservation has passed | Creations would stop for up to 30 s after each failover |
| The new leader starts at the time | A step of the clocks would hide records from a reader for good |
| Sort each page by time | A page ends at a sequence number, so the inversion would move between pages |
| Ask another shard's leader for its seal in memory | It needs a third broadcast for each page, and fails after a restart of all nodes |
| **Publish the seal in the log of shard 1** | Chosen |

I built only the last. A reader commits the end of its page in shard 1 before it asks any leader to seal. So that shard's seal is at least every promise in memory.
A new leader whose inherited reservation is ahead of the time reads it, and starts at the lower of the two. The earlier note rejected one seal for the cluster because writes would depend
on another shard. Here they do not: after 5 s the leader uses the reservation, as before.

Gateways publish from cluster version 6, and nodes learn of that version at different moments. So the reservations of version 6 have a row of their own, which covers only the reads that say that they have published.

## What remains

Records of two shards are ordered only by clocks, since neither write calls the other shard. A log that readers follow with a cursor cannot insert a record before its end.
So no design has the exact order when a clock steps back, or within the error of the clocks. Two faults also still put records up to 30 s late: a forced recovery, which can lose the reservation,
and a change of leader while shard 1 has no leader for over 5 s. In the second, the only alternative is to refuse writes in healthy shards. No record is lost or repeated in either.
