# A checkpoint built on damaged rows

- **Found by** an independent model-run test of disk faults.
- **Symptom:** One flipped bit on one replica restored a deleted branch, or made a compaction drop a push on all replicas.
- **Cause:** SQLite selected rows by unverified columns, and the new version adopted the number of changed rows.
- **Fix:** An update of the tables first verifies the B-trees and every row of versions, refs and packs. Damage is logged, counted and repaired from a peer. Checking only the rows was insufficient: the seeded test still got a wrong list of packs. The scrub and a failed export also check that pinned versions exist.
- **Tests:** `TestCheckpoint_refusesDamagedKeyColumns`, `TestCheckpoint_flippedBitGivesNoWrongLayer`, `TestCheckVersions_missingPinnedVersionIsCorrupt`.
- **Cost:** Each update of the tables reads the whole database. Not measured.
