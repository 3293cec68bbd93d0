# A restore counted a fork that inherits a lost pack as present

- **Found by** an independent model-run test of backups.
- **Symptom:** After a forced recovery had lost a baseline's pack, `backup restore` reported its fork as already present and exited with 0. A fetch of the fork failed.
- **Cause:** The restore only exported each inherited layer, which reads no pack file.
- **Fix:** An export says whether its version has an extent that is marked as lost. An owner of an earlier release omits that key.
- **Test:** `TestRestore_namesTheForkThatInheritsALostPack`.
- **Cost:** One scan of a repository's extent rows for each export.
- **The baseline itself** still counted as present, because the restore checked only inherited layers. It now exports the current version of each written repository that it would count, and the same test expects that failure.
  That costs one more sequential call for each of them.
- **Flattened layers:** An independent model-run test of recovery lost the shard of a layer that a restricted fork had flattened. The fork refused writes, but counted as present, because the check omitted `Lineage.Flattened`.
  It now covers the same layers as the check of a write (`TestRestore_namesTheRestrictedForkThatHasLostAFlattenedLayer`).
