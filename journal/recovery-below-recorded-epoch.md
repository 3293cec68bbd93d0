# A forced recovery drew an epoch below the recorded one

- **Found by** a scripted Raft test, after a lead from an independent model-run test of [the first fix of the epoch record](epoch-record-admits-stale-disk.md). No release had it.
- **Symptom:** The new epoch was below the record, which would stop replicas of the new history. It was not shown with processes.
- **Cause:** A voter that the record named ignored it, so its random epoch could be lower.
- **Fix:** Every replica with a log keeps the record, and begins an epoch above it.
- **Test:** `TestForceRecover_beginsAnEpochAboveTheRecordedOne`.
