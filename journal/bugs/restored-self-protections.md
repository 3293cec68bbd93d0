# A restored fork escaped the deletion of its namespace

- **Found by** an independent model-run test of backups.
- **Symptom:** A repository token protected its fork, and the admin token added `read_only`. After a restore and the removal of `read_only`, deleting the namespace skipped the fork.
- **Cause:** `SelectBackedUpFields` omitted `SelfProtections`.
- **Fix:** Backups keep the field, and a restore sets it from cluster version 4.
- **Test:** `TestRestore_keepsTheProtectionsThatARepositoryTokenChose`.
