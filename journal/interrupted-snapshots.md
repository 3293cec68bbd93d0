# An interrupted snapshot destroyed the replica's own versions

- **Found by** a model-run reproduction of known bugs.
- **Symptom:** After a forced recovery on the receiver, the repositories that it had copied answered 503.
- **Cause:** Each copy replaced the local file at once, although it had pruned the version that the local catalog named.
- **Fix:** Copies wait in a separate directory, and are moved after the snapshot's catalog is stored, also across a crash.
- **Tests:** `TestCopyDatabases_takeEffectOnlyWithTheCatalogOfTheirSnapshot`.
- **Cost:** A lagging replica needs space for both copies of each changed database, and copies them again after a restart.
