# A retained collection cancelled the erasure of an earlier one

- **Found by** an independent model-run test of erasure under load.
- **Symptom:** A secret that was pruned with `retaining_forks` 0 stayed in all three databases, if a fork retained a second prune before the next checkpoint.
- **Cause:** `Collected` describes several collections, and `NeedsErasure` was false while any of its versions was pinned. The journal of a new database then kept the secret, and so did the superseded pages of a database above 512 KiB.
- **Fix:** A database is rewritten after every collection, and whenever its tables have a collected version without a pin. Counting the journal's versions in `NeedsPruning` would have left the superseded pages.
- **Test:** `TestCheckpoint_erasesCollectedObjectsWhileALaterCollectionIsRetained`.
- **Cost:** One copy of the database for a retained collection, and one for each checkpoint that follows the release of a collected version. Before, only the last release caused a copy. The time was not measured.
