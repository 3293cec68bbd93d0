# A crash lost audit records

Superseded by [audit records in the log entry](../design/audit-log.md).

- **Found by** an independent model-run review, by reading. A script then killed a gateway six times under 16 clients: 48 of 8,320 repositories had no record.
- **Cause:** The gateway logged after the change, which other nodes commit without it. A kill also lost the records that were queued behind a blocked output.
- **Fix:** Package `auditlog` appends the record to a file before the change, with the outcome `unknown`, and again with its outcome if the output has not taken it. The file is removed after the output has. A start logs the remaining files.
  With the same script, 0 of 6,272 repositories lacked a record, and 2 had a second one. Six graceful stops repeated none of 12,517.
- **Tests:** `TestAuditLog_recordsChangesThatCommittedBeforeTheGatewayCrashed`, `TestBlockedLogOutput_killLosesNoAuditRecords`, and those of the package.
- **Cost:** A node used 0.24 to 0.73 ms more CPU for a fork, from 0.74 to 0.96 ms, in five pairs of runs on an overloaded machine. The system calls alone took 0.05 ms. A request waits up to 100 ms for each of its file operations.
  A crash can repeat a record, or leave an `unknown` one for a change that was not applied.
- **Regression:** An independent model-run test froze the directory for 300 ms of every 400 ms. Five graceful stops repeated 14 records, because the exit did not wait for the removal of their files. It now waits up to 5 s, and two such runs repeated none
  (`TestLog_Flush_waitsForTheRemovalsOfAStalledDiskUpToATimeout`). Five kills under those stalls lost up to 17 records of unanswered requests, because a request waits only 100 ms for its file. That stays, since a longer wait would let one disk stall the gateway.
- **Open:** The files are local and not synced, and a failure to write one refuses no request, because deletions must work on a full disk. So a lost, full or hung disk, or a power failure, still loses them
  (`TestBlockedLogOutput_lostDiskLosesNoAuditRecords`). Closing that needs the record in the Raft log of a shard, which the creation of a token and the recovery commands do not use.
