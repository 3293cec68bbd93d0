# A refresh could not rename the default branch `release` to `release/2`

- **Found by** an independent model-run test of `repo import`.
- **Symptom:** `--force --prune --default-branch release/2` failed with "'refs/heads/release' exists", and changed nothing.
- **Cause:** A push cannot delete the default branch, so the push that created the new one retained it.
- **Fix:** If a ref of the source conflicts with the previous default branch, a temporary copy of it is the default during the push. After a failed push, the import restores the setting and deletes the copy.
- **Test:** `TestImportRenamesDefaultBranchToConflictingName`.
- **Cost:** Feeds show the temporary branch, and a clone or fork during the push gets it as its default. A killed import leaves it until the command runs again.
- **Regression:** An independent model-run review noticed that only a failed push removed the copy. If another client changed a ref before the comparison, the copy stayed the default, and the error did not mention it.
  Every failure now removes it. If the push has deleted the previous default, that of the source replaces it (`TestImportRemovesTemporaryDefaultBranchAfterFailedVerification`).
