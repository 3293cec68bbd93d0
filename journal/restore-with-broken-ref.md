# One broken ref made a whole repository unrestorable

- **Found by** an independent model-run test of backups.
- **Symptom:** `verify` called a backup intact, and `restore` refused a repository of which 5c1499f had left one ref without its object.
- **Cause:** The check of refs that was added to the restore could not be passed, although the other branches existed nowhere else.
- **Fix:** The restore publishes such a repository, names it as a failure and exits with 1.
- **Test:** `TestRestore_reportsARepositoryWithAMissingRefTarget`.
- **Cost:** `verify` parses no packs, so it does not predict this failure.
