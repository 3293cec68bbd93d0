# The migration never verified a pack that only an annotated tag reaches

**Found by** an independent model-run test of upgrades. `gitfleet_blob_unverified_files` stayed at 2 for a healthy repository, and each node repeated a warning.

**Cause.** A pack is tied to its repository by a ref or by a later pack's external ids. A tag's target is neither the ref's id nor an external id.

**Fix.** `isReferenced` also tests the peeled id. The check of a backup's refs had [the same mistake](salvage-guessed-lineage.md).

**Test.** `TestMigration_verifiesAPackThatOnlyAnAnnotatedTagReaches`.
