# A database of a dropped history counted as a copy

- **Found by** a scripted test of checkpoints, and repeated with three processes.
- **Symptom:** After a forced recovery the shard was healthy. Once the other survivor was lost too, a clone failed.
- **Cause:** A snapshot or a repair copies a peer's newest file, which keeps only 16 versions. If the recovery ended the log before those, checkpoints skipped the new effects as already stored, and the scan compared only the last `seq`.
- **Fix:** Each epoch starts a scan, and the replica is no copy until that ends. In a recovered shard the scan replaces a file that is ahead of the checkpoint and lacks the current version. Such a file is not offered for repairs. A checkpoint compares the event, of which 10,000 are kept, where the version is pruned.
- **Tests:** `TestDatabaseScan_replacesADatabaseFarAheadInADroppedHistory`, `TestCheckpoint_detectsDroppedHistoryOfPrunedVersion`.
- **Cost:** One scan for each epoch, and a second read of each file's trailer in recovered shards. A lagging replica of such a shard can copy a busy database again.

## The only survivor had such a file

If it had installed a snapshot and had not yet received the log after it, no disk had the recovered version, and the repository was unreadable.
Fetching the catalog again until it matches the files need not end for a busy repository.

- **Fix:** The source sends each database as it was at the exported checkpoint. The receiver keeps the catalog's stream open during its fetch. Until that closes, the source makes a hard link to a file, and records its header and size, before it updates the tables. An export waits for a running checkpoint. If a repair or a failed checkpoint had already advanced the tables, the source writes a checkpoint and fails the fetch once.
- **Tests:** `TestFetchSnapshot_installsTheVersionsOfItsCatalog`, `TestFetchSnapshot_getsALaterCheckpointIfTheSourceHasPrunedAVersion`.
- **Cost:** During a transfer the source keeps the old file of each rewritten database, so a collection erases it only afterwards.
- **Remaining:** A source with under 1 GiB free keeps no old files, because that would end restore windows and stop writes (`TestReadDatabaseFile_sendsTheExportedVersionFromALowDisk` is the expected failure). A repair still copies the newest file, but the file that it replaces was unreadable.

## A source that is ahead of its own log

After a repair or a snapshot of its own, a source can have tables beyond its log, and no file with the exported version.

- **Fix:** If it no longer leads, it fails the fetch. The receiver keeps its state, and copies from the next leader. `TestFetchSnapshot_failsIfAFormerLeaderIsAheadOfItsLog` shows this. The case was not reproduced with separate processes.
- **Open:** A leader still sends its file: `TestFetchSnapshot_installsTheVersionsOfItsCatalogIfTheSourceIsAheadOfItsLog`. A refusal could last for good. If the file belongs to a dropped history, the log never reaches it.
  Otherwise a new leader may need the receiver's acknowledgment to commit the entries up to the file's version.
