# Collecting a restored parent destroyed its separately restored fork

**Found by:** An independent model-run test of backups.

**Symptom:** Two restore commands, a merge from the parent and `gc --prune now` on the parent left the fork unreadable after a restart.

**Cause:** Each command imported its own copy of a deleted ancestor. The merge moved the fork to the parent's copy. Its restored pin already
held that sequence number and had no lineage, so nothing recorded that the fork needed the copy.

**Fix:** From cluster version 4, the merge stores the lineage in the existing pin. At any version, the owner hands out a parent version only
if its pin has a lineage; otherwise the merge copies the objects.

**Test:** `TestRestore_keepsWhatASeparatelyRestoredForkMergesFromItsParent`.

**Cost:** At cluster version 3, such a merge copies objects.
