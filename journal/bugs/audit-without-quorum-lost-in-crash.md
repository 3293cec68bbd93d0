# A crash lost the audit records of an operation without a quorum

- **Found by** a model-run review of the manual, and then reproduced with real nodes.
- **Symptom:** `force-recover` was requested while no shard had a quorum, and its node was killed. After the restart, the audit log had neither of its records.
- **Cause:** The records waited for a quorum only in memory.
- **Invariant:** From its creation until a shard has it, such a record is in a synced file, and that file names the only shard that may already have it.
- **Fix:** The router keeps the call in `unstored-audit`, and sends the remaining ones after a start, under the same idempotency key. The `unknown` record of a partial revocation takes the same path.
- **Cost:** Two file writes and a removal for each record of a cluster operation. Other requests are unaffected.
- **Limits:** The record's time is that of its storing. A full, hung or lost disk still loses it in a crash, because the operation may be the one that repairs the cluster and must not be refused.
  If a node crashes between the commit and the removal, and stays down for over 24 hours, the record is stored twice.
- **Test:** `TestAuditLog_keepsAnOperationWithoutAQuorumAcrossACrash`.
