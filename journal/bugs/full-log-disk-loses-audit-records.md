# A full log disk lost the audit records of acknowledged changes

Superseded by [audit records in the log entry](../design/audit-log.md).

- **Found by** an independent model-run review of pending audit records. Release 5c1499f has it too.
- **Symptom:** Standard error was a file on a full file system. 189 of 200 acknowledged creations had no record, also after space was freed and the node restarted.
- **Cause:** The log queue ignored every write error, so the line counted as taken and its file in `audit/` was removed.
- **Fix:** After `ENOSPC` or `EDQUOT`, the queue repeats the rest of the line every 250 ms, so the output counts as blocked. Other errors are still ignored: a closed output would block the node for ever.
- **Test:** `TestWriter_keepsLinesUntilAFullFileSystemHasSpace`.
- **Cost:** At first that of a blocked output, which [refused the deletions that free space](full-log-disk-refuses-deletions.md).
