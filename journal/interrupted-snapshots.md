# An interrupted snapshot destroyed the replica's own versions

- **Found by** a model-run reproduction of known bugs.
- **Symptom:** After a forced recovery on the receiver, the repositories that it had copied answered 503.
- **Cause:** Each copy replaced the local file at once, although it had pruned the version that the local catalog named.
- **Fix:** Copies wait in a separate directory, and are moved after the snapshot's catalog is stored, also across a crash.
- **What failed:** An independent model-run test showed that the second copies could fill a disk for good, and that an abandoned snapshot kept purged repositories. Replacing every local file at once below 1 GiB free brought the symptom back, as three processes with a 950 MiB file system showed. That case is still open: replacing a file early only if the copy had every local version [kept replicas from catching up](low-disk-snapshot-loop.md), and was undone. Files that no fetch has used for 20 s are removed.
- **Tests:** `TestCopyDatabases_keepsTheLocalVersion`, `TestCopyDatabases_keepsTheLocalVersionOnALowDisk` (expected failure), `TestCopyDatabases_keepsNoSecondCopyOnALowDisk`, `TestRemoveAbandonedFiles_waitsForTheNextFetchAndTheInstallation`, `TestCopyDatabases_takeEffectOnlyWithTheCatalogOfTheirSnapshot`.
- **Cost:** While 1 GiB is free, a lagging replica keeps both copies of each changed database, and copies them again after a restart.
