# After a change of leader, the audit log was not oldest first

**Found by** a model-run checker of recorded histories.

**How it showed.** After a read of the log and a restart of one node, forks were listed before the creation of their parents, by up to 14 s.

**Cause.** A new leader numbered its records above its predecessor's reservation, which is up to 30 s ahead of the time.

**Invariant and fix.** See [the design](../design/audit-order.md).

**Tests.** `owner.TestAuditRecord_ofANewLeaderHasTheSequenceNumberOfItsTime`. `owner.TestReadAudit_sealsWithoutALogEntryAndBindsTheNextLeader` and
`owner.TestReadAudit_withoutAPublishedSealBindsTheNextLeader` check that no reader misses a record.

**Cost.** A page with records makes one more call, and at most one log entry. The first audited write of a new leader reads shard 1 if the log was read in the last 30 s, and waits for it for up to 5 s.
