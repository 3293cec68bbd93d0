# A power loss brought back the database of a purged repository

- **Found by** an independent model-run test of replication, on ext4, in 5 of 6 runs.
- **Symptom:** After a power loss just after a checkpoint, the file was back with the pushed content, and stayed through checkpoints and restarts.
- **Cause:** The checkpoint unlinked the file, and synced the directory only if it also wrote a database. Its catalog rows were durable, so no replay repeated the removal. The scan visited only records.
- **Invariant:** A replica that has caught up has no database without an unreleased record, except until the checkpoint of the release.
- **Fix:** The checkpoint syncs the directory after a removal. The scan lists the directory, and removes files without a record, whatever has left them.
  That needs no lock: ids never repeat, so a file that was there before the replica caught up with its leader, and has no record afterwards, is garbage.
  Without that wait it would delete the files of an unfinished snapshot, which a forced recovery [has to keep](../design/set-aside-databases.md).
- **Tests:** `TestCheckpoint_syncsTheRemovalOfAReleasedDatabase`, `TestDatabaseScan_removesTheFilesThatNoRecordNames`.
- **Cost:** One more sync in a checkpoint with a release, and one directory listing in each scan.
