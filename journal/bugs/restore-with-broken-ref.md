# One broken ref made a whole repository unrestorable

- **Found by** an independent model-run test of backups.
- **Symptom:** `verify` called a backup intact, and `restore` refused a repository of which 5c1499f had left one ref without its object.
- **Cause:** The check of refs that was added to the restore could not be passed, although the other branches existed nowhere else.
- **Fix:** The restore publishes such a repository, names it as a failure and exits with 1.
- **Test:** `TestRestore_reportsARepositoryWithAMissingRefTarget`.
- **Second fix:** `verify` looks up each ref of a repository's own layer in the stored pack indexes, and names the same repositories.
  `delete --keep` skips that check, or one broken ref would keep every backup. The test is `TestVerify_reportsTheBrokenRefsThatRestoreReports`.
- **Cost:** `verify` reads refs and indexes a second time, and keeps the 128 most recent index extents in temporary files.
- **Regression:** An independent model-run test found that the lookup read a parent's inline packs again for each restricted fork: 1,882 MiB from a store of 2.2 MiB with 1,000 forks.
  `verify` now caches up to 64 MiB of inline indexes in memory, and reads 4 MiB there. The test is `TestVerify_doesNotReadTheParentForEachFork`.
