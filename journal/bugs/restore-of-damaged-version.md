# One damaged version failed the restore of intact forks

**Found by:** An independent model-run test of backups.

**Symptom:** After one inverted byte in the last push of a baseline, `verify` counted five forks intact and `restore` restored none.

**Cause:** All versions of a repository were one import with one outcome.

**Fix:** After a failure from damage, the restore verifies each shared version and repeats the import with the intact ones. If the
repository itself cannot be published, they become a deleted ancestor. Verifying before every import would read each backup twice.

**Test:** `TestRestore_failsExactlyTheRepositoriesThatVerifyNames` tries every subset of four damaged versions.

**Cost:** A damaged repository is read up to five times.
