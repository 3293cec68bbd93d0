# One missing database kept a shard at one copy

- **Found by** an independent model-run test of the core.
- **Symptom:** After a forced recovery from a replica with one damaged or removed database, two empty learners failed every snapshot.
- **Cause:** A snapshot skipped a database only if every other replica called it damaged. Each learner answered that it did not know the repository, so they waited for each other.
- **Fix:** A snapshot also skips it then. The scan after the installation still requires a copy, or a report of damage from every replica.
- **Test:** `TestCopyDatabases_skipsADamagedDatabaseOnlyIfEveryReplicaReportsDamage`.
- **Cost:** None.
