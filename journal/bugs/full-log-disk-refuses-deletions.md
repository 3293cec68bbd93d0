# With the log on a full data disk, deletions were refused

Superseded by [audit records in the log entry](../design/audit-log.md).

- **Found by** an independent model-run review of [an earlier fix](full-log-disk-loses-audit-records.md), which caused it.
- **Symptom:** Each node logged to its full data disk. After 4 MiB of queued lines, 4 of 4 purges got 503, and SIGTERM did not end a node.
- **Cause:** A full file system counted as a blocked output, which refuses audited changes and delays the exit.
- **Fix:** On a full file system the queue reports no backlog, and the exit does not wait. A record whose line is dropped or still queued keeps its file in `audit/` for the next start.
  The same case now purges all four and exits in 2 s.
- **Cost:** Beyond 8 MiB of lines, records appear only at the next start, and `audit/` grows by a file for each. If the data disk is full too, those records, and the queued ones at an exit, are lost.
- **Tests:** `TestLog_fullOutputDiskBlocksNothingAndLosesNoRecord` and `TestNode_exitsWhileItsLogDiskIsFull`.
