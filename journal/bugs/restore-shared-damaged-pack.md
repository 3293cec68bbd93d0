# A restore attached a fork to a damaged pack of the cluster

**Found by:** An independent model-run test of backups.

**Symptom:** The restore exited with 0, and the clone ended with "early EOF".

**Cause:** A version that the cluster retained was preferred to the backup after a check of its metadata only.

**Fix:** The owner reads every extent of the retained versions, of live repositories too. After an error or 10 seconds, the restore copies
them from the backup.

**Test:** `TestRestore_sharesNoDamagedPackOfTheCluster`.

**Cost:** Each shared ancestor is read once for each restore. One that takes longer than 10 seconds is stored a second time.
