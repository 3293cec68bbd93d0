# Serving before the scan of the databases

## The problem

A restarted node with 203,000 replicas became ready after 10.6 s, or 24.8 s with a cold page cache, because readiness and the
promotion of its demoted replicas both waited for a scan that opens every database. All shards scanned at once, with 8 files each.

## The invariant

From the loading of its catalog until the end of its scan, a replica is unverified. It may vote, serve and let its node become
ready. It is no copy: it counts in `under_replicated_shards`, and no membership change or removal that needs copies accepts it.
When the scan finds a fault, the replica is incomplete like any other, and is no longer promoted until it has repaired that.

No new check was needed before the first use of a database. Every read already names the sequence number and the effect id that
the catalog expects, every record has a checksum that depends on the repository's id, and a mismatch starts a repair.

## The design

The scan reads 16 pages of catalog rows at a time for the whole node, as elastic work. Planned transfers of leadership still wait
for it, which costs only balance.

| Option | Result |
|---|---|
| Become ready as a learner | A rolling restart would then stop a second voter of shards that have only two |
| Trust a manifest of a clean stop | It does nothing for a crash, and does not notice files that were lost while the node was down |

Removing the wait was not enough. With 1,500 replicas and 31,000 databases, and a cold page cache, the node still took 4.0 to 5.9 s to
become ready on four shared cores, because the scans of the first replicas took 70% of the CPU while it opened the others. They now
start when the node is ready, or after 3 s. It was then ready after 1.1 s, and a copy again 3.8 s later.
