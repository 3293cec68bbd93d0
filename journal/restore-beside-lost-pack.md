# A restore counted a fork that inherits a lost pack as present

- **Found by** an independent model-run test of backups.
- **Symptom:** After a forced recovery had lost a baseline's pack, `backup restore` reported its fork as already present and exited with 0. A fetch of the fork failed.
- **Cause:** The restore only exported each inherited layer, which reads no pack file.
- **Fix:** An export says whether its version has an extent that is marked as lost. An owner of an earlier release omits that key.
- **Test:** `TestRestore_namesTheForkThatInheritsALostPack`.
- **Cost:** One scan of a repository's extent rows for each export. The restore still does not check a present repository's own packs.
- **Open:** The baseline itself therefore counts as present, which the same test shows as an expected failure. No fix has been tried. `beginImport` could return `HasLostExtent` of the holder to `recordTakenName`.
