# An interrupted snapshot destroyed the replica's own versions

- **Found by** a model-run reproduction of known bugs.
- **Symptom:** After a forced recovery on the receiver, the repositories that it had copied answered 503.
- **Cause:** Each copy replaced the local file at once, although it had pruned the version that the local catalog named.
- **Fix:** Copies wait in a separate directory, and are moved after the snapshot's catalog is stored, also across a crash.
- **What failed:** An independent model-run test showed that the second copies could fill a disk for good, and that an abandoned snapshot kept purged repositories. Below 1 GiB free, copies now replace the local files at once, as before. Files that no fetch has used for 20 s are removed.
- **Tests:** `TestCopyDatabases_keepsNoSecondCopyOnALowDisk`, `TestRemoveAbandonedFiles_waitsForTheNextFetchAndTheInstallation`, `TestCopyDatabases_takeEffectOnlyWithTheCatalogOfTheirSnapshot`.
- **Cost:** A lagging replica needs space for both copies of each changed database, and copies them again after a restart. On a low disk, the original symptom remains possible.
