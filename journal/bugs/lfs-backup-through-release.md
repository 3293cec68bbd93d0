# A restore through 06eae7c lost LFS objects

- **Found by** an audit of cluster version 5 against the released binaries.
- **Symptom:** A backup with an LFS object was restored into a cluster of 06eae7c, with either release's command, and the restore reported success.
  That release takes the parts of the object for unreachable blobs. Its next prune removed them, and after the upgrade the download got 404.
  The setting `landing=rebase` was dropped in the same way.
- **Cause:** Only an upgraded gateway refused such a record, and an old one ignores the keys that it does not know. The backup format had also stayed
  at version 1, although 06eae7c misreads these pack indexes.
- **Fix:** Before it imports such a repository, the command calls an operation that succeeds only from cluster version 5. A manifest with such a
  repository has version 2, which the old command refuses.
- **Rejected:** Version 2 for every manifest. The old command could then not continue the store of a cluster that uses neither feature.
- **Test:** `TestBackup_withFeaturesOfVersion5IsNotRestoredThroughThePreviousRelease`.
- **What remains:** The old command can [still back up](released-backup-command.md) an upgraded cluster into a store of its own. Its records lack both settings.
