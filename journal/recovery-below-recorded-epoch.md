# A forced recovery drew an epoch below the recorded one

- **Found by** an independent model-run test of [the first fix of the epoch record](epoch-record-admits-stale-disk.md). No release had it.
- **Symptom:** A shard was force-recovered again from an older disk of its survivor, and became leaderless when it got new replicas.
- **Cause:** A voter that the record named ignored it, so its random epoch could be lower.
- **Fix:** Every replica with a log keeps the record, and begins an epoch above it.
- **Test:** `TestForceRecover_beginsAnEpochAboveTheRecordedOne`.
