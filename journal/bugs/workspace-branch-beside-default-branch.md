# A workspace with `main/x` in place of `main` could not be forked

- **Found by** an independent model-run [check of the last fixes](../measurements/late-fixes-check.md#open-bugs).
- **Symptom:** `repo fork --workspace` got 400. So did a branch `release` beside the default branch `release/1`.
- **Cause:** The request named every saved branch and the default branch, which cannot exist together.
- **Invariant:** A fork of a workspace restores every saved branch, and accepts the same branch names as its parent.
- **Fix:** The request omits such a branch. The workspace commit has its tip as a parent, so a restore still creates it. The agent could not push it to the parent either.
- **Wrong guess:** That the fork needs another default branch, and so a new request field.
- **Test:** `TestWorkspace_isForkedWithABranchThatConflictsWithTheDefaultBranch`. **Cost:** none.
