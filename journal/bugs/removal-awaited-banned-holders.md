# A forced removal waited for nodes that were already banned

- **Found by** an independent model-run test that followed "Recreating a shard".
- **Symptom:** After `force-recover`, each `remove --accept-data-loss` but the last failed after 15 s, and advised starting the lost nodes.
- **Cause:** `isLostWithout` counted a silent holder as possibly having data, also if its disk was banned. So the removal waited for a lost shard to resume.
- **Invariant:** No command waits for a disk that a recovery record names as lost.
- **Fix and test:** That check ignores such holders. `TestObservation_IsLostWithout_ignoresRemovedAndBannedHolders`.
