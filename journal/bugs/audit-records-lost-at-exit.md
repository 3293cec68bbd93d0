# A graceful stop dropped queued audit records

**Found by** an independent model-run test of access control. It paused the reader of a node's standard error, created 600 repositories
and sent SIGTERM. The node exited with status 0, and 408 creations had no record.

**Cause.** The process did not wait for the [log queue](blocked-log-output.md), which 5c1499f did not have.

**Fix.** `logqueue.Writer.Flush` runs after the node has closed its files and ports. It has no timeout: the waiting process holds
no lock, and an exit could only lose the records.

**Test.** `TestBlockedLogOutput_gracefulStopLosesNoAuditRecords`.

**Cost.** A node with a blocked log exits only when the reader resumes or closes, or its supervisor kills it.

A kill or crash while the output was blocked still lost the queue, which [pending records](audit-records-lost-in-crash.md) fixed.
