# An interrupted snapshot destroyed the replica's own versions

- **Found by** a model-run reproduction of known bugs.
- **Symptom:** After a forced recovery on the receiver, the repositories that it had copied answered 503.
- **Cause:** Each copy replaced the local file at once, although it had pruned the version that the local catalog named.
- **Fix:** Copies wait in a separate directory, and are moved after the snapshot's catalog is stored, also across a crash.
- **What failed:** An independent model-run test showed that the second copies could fill a disk for good, and that an abandoned snapshot kept purged repositories. Replacing every local file at once below 1 GiB free brought the symptom back, as three processes with a 950 MiB file system showed. Replacing a file early only if the copy had every local version [kept replicas from catching up](low-disk-snapshot-loop.md), and was undone. Files that no fetch has used for 20 s are removed.
- **Tests:** `TestCopyDatabases_keepsTheLocalVersion`, `TestCopyDatabases_keepsTheLocalVersionOnALowDisk`, `TestCopyDatabases_keepsNoSecondCopyOnALowDisk`, `TestRemoveAbandonedFiles_waitsForTheNextFetchAndTheInstallation`, `TestCopyDatabases_takeEffectOnlyWithTheCatalogOfTheirSnapshot`.
- **Cost:** While 1 GiB is free, a lagging replica keeps both copies of each changed database, and copies them again after a restart.

## Below 1 GiB free

The receiver stores only the pages that its own file lacks, and a hard link to that file. Pages are compared without their first
4 bytes, because replicas number their overflow pages differently. After the catalog is stored, the databases are rebuilt one at a time, also across a crash.
With 640 MiB free and 240 MB of databases, a node catches up in 6 s, and free space stays above 616 MiB.
In another run both peers were killed after 10 of 24 databases, and all 24 repositories were cloned after the forced recovery.

**Cost:** Each changed database is read twice more. A restart during the installation waits for the remaining ones.

**Not solvable:** If the disk cannot hold the old pages and the new ones, the replica either gives up the old ones or never catches up, and it cannot know
whether its peers will be lost. So below 544 MiB free, or after deltas have filled the disk, it replaces the files.
`TestCopyDatabases_keepsNoSecondCopyOfAPrunedDatabaseAtMinForWrites` has the expected failure. A forced recovery then [uses the later versions](database-ahead-of-log.md#the-catalog-advances-to-the-database).
