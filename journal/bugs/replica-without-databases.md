# A replica without its databases counted as a copy

- **Found by** an independent model-run test of disk faults.
- **Symptom:** After three disks had filled in turn, repositories had no copy left, under a healthy status.
- **Cause:** On a full disk `Destroy` removes the files but cannot remove the catalog rows. A shard that returned loaded those rows, and completeness covered only extents.
- **Fix:** Loading a checkpoint starts a scan, repeated hourly, that copies each database that is missing or behind the catalog. The replica is incomplete until it succeeds. Keeping the files instead would leave a full disk full. A repair also adds what a concurrent checkpoint wrote to the replaced file (no test), and the scrub starts at a random id.
- **Tests:** `TestReplicaWithoutDatabases_copiesThemAtStartWithoutARequest`, `TestStore_IsComplete_isFalseWhileADatabaseIsMissing`, `TestScrubCursor_startsAnywhereAndVisitsEveryRepository`.
- **Cost:** Two small reads of each database before a restarted replica counts as a copy. Not measured.
