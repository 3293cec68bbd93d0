# A full backup was superseded by a concurrent one, and was not continued

**Found by:** An independent model-run test of backups.

**Symptom:** A scheduled `create` during `create --full && delete --keep 1` left the bytes of a collected secret in the store. Separately,
an interrupted `create --full` copied everything again.

**Cause:** The incremental backup started later, so it counted as newer, but built on the old bundles. A full backup ignored all
checkpoints, including its own.

**Fix:** A full backup has its own kind of lock, whose name earlier releases read as that of `create`. Its checkpoints are marked and
reused. Reusing them unconditionally would keep a secret that was collected between the two runs, so a bundle is reused only if all its
bytes belong to layers that are still inherited or have had no collection since.

**Test:** `TestCreate_refusesToOverlapAFullBackup` and `TestCreate_continuesAFullBackupWithoutDataThatWasCollectedMeanwhile`.

**Cost:** A scheduled `create` fails while a full backup runs. A bundle with part of an unfinished layer is copied again.
