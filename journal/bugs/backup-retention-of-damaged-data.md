# Retention kept only damaged backups

**Found by:** A model-run test of the documented limitations.

**Symptom:** After one inverted bit, `create` and `delete --keep 2` left two backups that were listed as complete and did not restore.

**Cause:** `create` reused bundles after comparing only their sizes, and `delete` counted backups in the same way.

**Fix:** `create` verifies its base and copies each damaged layer again. `delete --keep` verifies the backups that replace those it deletes.

**Test:** `TestCreate_reusesNoDamagedBlock` and `TestDelete_countsOnlyBackupsThatMatchTheirChecksums`.

**Cost:** Both commands now read as much as `verify`, which a bucket may charge for.
