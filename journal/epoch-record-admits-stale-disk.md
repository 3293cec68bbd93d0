# The map's epoch record admitted a stale disk

- **Found by** an independent model-run test of [that record](returning-majority.md#any-node-can-tell-them). No release had it.
- **Symptom:** Long after a forced recovery, its survivor restarted on a disk from before it, voted without the other voters' reports, and acknowledged pushes were lost.
- **Cause:** The record named the survivor as the only voter, and those voters replaced the nodes whose reports a replica needs.
- **First attempt:** A replica ignored a record that named it. A second independent test lost pushes again: with the old disk of another node after the survivor was drained, and with a record that a tombstone passed on.
- **Fix:** The record has only a term. It only raises the floor of votes, in memory, and no report carries it. A starting node applies its cached map before it accepts connections.
- **Cost:** A replica that has the record still follows a leader of the dropped history until that one has the map too.
- **Tests:** `TestRaiseEpochFloor_admitsNoStaleDiskOfTheSurvivor`, `TestRaiseEpochFloor_replacesNoRequiredReport`, `TestRaiseEpochFloor_changesNoReport`.
