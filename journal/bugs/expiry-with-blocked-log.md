# Expiries lost their audit records while the log output was blocked

Superseded by [audit records in the log entry](../design/audit-log.md).

- **Found by** an independent model-run test of the audit log.
- **Symptom:** 24,000 repositories expired while the reader of standard error was paused. 2,597 records never appeared.
- **Cause:** Only the gateway consulted the [log queue's backlog](blocked-log-output.md). The expiry loop filled the queue, and confirmed the dropped records.
- **Fix:** An owner neither proposes nor confirms an `Expire` while its log is backlogged.
- **Test:** `TestExpiry_isPostponedWhileLogIsBacklogged`.
- **Cost:** One command expires every kind of row. Until the output resumes or the shard has another owner, repositories outlive their TTL and restore window, and old idempotency records count against their [limit](idempotency-record-limit.md).
