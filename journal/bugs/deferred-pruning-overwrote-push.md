# The second push of `repo import --prune` overwrote other pushes

- **Found by** a model-run review of `repo import`.
- **Symptom:** With `--force --prune --default-branch NEW`, an acknowledged push between the import's two pushes was undone: its update was rewound and its new branch deleted.
- **Cause:** A push cannot delete the default branch, so the import repeated its whole forced push with `--prune` after it had changed that setting.
- **Fix:** The first push prunes all but the previous default branch. The second deletes only that branch, whatever its tip.
- **What failed:** A negative refspec alone made git upload that branch's history again, which doubled the repository, as an independent model-run test found. The push now names the branch with its current tip, if the source has that commit.
- **Tests:** `TestImportKeepsPushThatPrecedesPruningOfPreviousDefaultBranch` and `TestImportSendsNoHistoryOfRenamedDefaultBranch`.
- **Later:** [A REST deletion and `.have` lines](import-refresh-refspecs.md) replaced the second push and the named tip.
- **Cost:** One more listing of refs.
