# Blocked log output hung a ready node

**Found by** a model-run check of the faults that the documents admitted. After the reader of one node's standard error stopped,
creations through that node timed out from the 211th on, while `/readyz` stayed 200.

**Cause.** The logger wrote under a mutex, and no probe covered it.

**Fix.** Package `logqueue` writes from a goroutine of its own, in nodes and workers. A caller waits up to 100 ms for its line, so
with a working output an audit record still precedes its response. After that, lines queue up to 8 MiB. From half of that, the
gateway refuses audited changes, so that none is applied without its record.

The first version made the node faulty instead. An independent model-run test stopped the collector of five nodes, whose pipes filled 8 s
apart: four became faulty in turn, every shard lost its leader, and 13 of 32 repositories refused reads. A node compares its stall only with live
peers. A blocked log impairs no replica, so it is no longer a stall.

**Tests.** `TestBlockedLogOutput_neitherStopsNodeNorLosesAuditRecords`, `TestServeAuditedRoute_refusesChangesWhileLogIsBacklogged`, `TestWriter_*`.

**Cost.** A goroutine for each line. Lines that are queued behind a blocked output are lost if the node is killed, except [audit records](audit-records-lost-in-crash.md).
