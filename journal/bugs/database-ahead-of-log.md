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

## The catalog advances to the database

Each earlier fix kept a replica from getting such a file, and each left a case: a low disk at either end, a leader that is ahead of its own log, and every repair.
The file itself is intact, and its newest version was committed. So after a forced recovery the leader now commits `SkipEffects`, which gives the record that version,
its size and its extents. The other replicas copy the database as if it were damaged. This runs before the forks claim their pins, and again in each `force-recover`.

| Option | Verdict |
| --- | --- |
| Rebuild the recovered version by reversing the events | It gives up acknowledged pushes, and a collection or a compaction cannot be reversed |
| Send the record with each database | A second stored record for every copy, which has to match a file that checkpoints keep changing |
| Store the lineage in each effect | Exact for forks, but it changes the format of every push for a case that needs two lost disks |
| **Keep the record's lineage, and check it** | Chosen. The fork's packs must find every object that they name, no commit may be hidden, and the number of refs must match |

The repository stays unreadable, and is listed, in three cases. The survivor lacks a pack of the later version, a fork has shared later layers of its parent meanwhile,
or the repository was written after an earlier forced recovery, so that the file could belong to the history which that one dropped.
The skipped effects have no idempotency or audit records, and the namespace feed has only those events that had reached it. The repository's own feed has all.

Forks of the skipped versions had [two further bugs](forks-of-skipped-versions.md).

The first version left the cancellation of a retired file to the background copy. In some runs of its test, a scan had retired a pack as garbage, and `force-recover` marked it as lost
before that copy ran. Applying the command now cancels the retirement, and an earlier scan retires nothing.

Tests: `TestForceRecover_advancesToTheLaterVersionsOfTheDatabases`, which also covers the first two refusals, and `TestSkipEffects_*`.

## A file that was only a few versions ahead

It has the recovered version, so `force-recover` did not list it. But a checkpoint refused to rewind tables that had pruned any event, which every repository does after 10,000 effects.
The first checkpoint after a new push then found the database damaged on every replica. The refusal existed because the oldest cursor is derived from the newest sequence number.
A rewind now stores that cursor in the retention bounds. Test: `TestCheckpoint_rewindsTablesWithPrunedEvents`.
