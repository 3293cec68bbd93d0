# A restored unwritten parent named a missing commit

**Found by:** An independent model-run test of backups.

**Symptom:** A chain of three repositories was updated during a backup. The backup verified, and the restore exited with 0, but a clone of
the middle repository failed.

**Cause:** The middle repository was saved at sequence number 0, and its fork later. The restore imported the later version for the fork and
could not step back to 0, so it published that layer with the earlier lineage.

**Fix:** The later versions go into a separate nameless record. The stored backup was correct, so old backups restore too. As a guard, the
owner opens each written import above its final lineage and looks up the object of each of its own refs before it gives it a name.

**Test:** `TestRestore_keepsAParentUnwrittenWhoseForkWasBackedUpLater` and `TestRestore_reportsARepositoryWithAMissingRefTarget`.

**Cost:** A restore activates one actor for each written repository; the time was not measured. `verify` compares only checksums, so it does
not predict the refusal of a repository that already lacked an object when it was backed up.
