# The second push of `repo import --prune` overwrote other pushes

- **Found by** a model-run review of `repo import`.
- **Symptom:** With `--force --prune --default-branch NEW`, an acknowledged push between the import's two pushes was undone: its update was rewound and its new branch deleted.
- **Cause:** A push cannot delete the default branch, so the import repeated its whole forced push with `--prune` after it had changed that setting.
- **Fix:** The first push prunes, with a negative refspec for the previous default branch. The second deletes only that branch, whatever its tip.
- **Test:** `TestImportKeepsPushThatPrecedesPruningOfPreviousDefaultBranch`.
- **Cost:** One more listing of refs.
