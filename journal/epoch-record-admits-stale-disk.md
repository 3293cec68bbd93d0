# The map's epoch record admitted a stale disk

- **Found by** an independent model-run test of [that record](returning-majority.md#any-node-can-tell-them). No release had it.
- **Symptom:** Long after a forced recovery, its survivor restarted on a disk from before it, voted without the other voters' reports, and acknowledged pushes were lost.
- **Cause:** The record named the survivor as the only voter.
- **Fix:** A replica ignores a record that names it as a voter.
- **Test:** `TestLearnEpochCommit_admitsNoStaleDiskOfTheSurvivor`.
