# A database of a dropped history counted as a copy

- **Found by** a scripted test of checkpoints, and repeated with three processes.
- **Symptom:** After a forced recovery the shard was healthy. Once the other survivor was lost too, a clone failed.
- **Cause:** A snapshot or a repair copies a peer's newest file, which keeps only 16 versions. If the recovery ended the log before those, checkpoints skipped the new effects as already stored, and the scan compared only the last `seq`.
- **Fix:** Each epoch starts a scan, and the replica is no copy until that ends. In a recovered shard the scan replaces a file that is ahead of the checkpoint and lacks the current version. Such a file is not offered for repairs. A checkpoint compares the event, of which 10,000 are kept, where the version is pruned.
- **Tests:** `TestDatabaseScan_replacesADatabaseFarAheadInADroppedHistory`, `TestCheckpoint_detectsDroppedHistoryOfPrunedVersion`.
- **Cost:** One scan for each epoch, and a second read of each file's trailer in recovered shards. A lagging replica of such a shard can copy a busy database again.

## Not solved

If the only survivor has installed such a file and has not yet received the log up to it, no disk has the recovered version, and the repository is unreadable.
Fetching the catalog again until it matches the files need not end for a busy repository. The source would have to keep every version since the exported checkpoint, also collected ones.
`TestFetchSnapshot_installsTheVersionsOfItsCatalog` is the expected failure.
