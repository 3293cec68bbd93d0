# A merging pull restored a reverted change in a split or large file

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** After the revert, the branch replaced the file by two similar ones, or extended it beyond 4 MiB. The merging pull then landed.
- **Cause:** Git merges those files. The [trial merge](merged-original.md) could not, and kept the version of the branch.
- **Fix:** The trial [pairs renamed files as Git does](trial-merge-base-name.md). A large text that its [comparison](large-file-merge-refused.md) finds changed counts as restored, unless a descendant of the original has the version of the branch.
- **Test:** `TestLanding/siblings`, and the cases `large` and `large-kept` of `TestLanding/parts`.
- **Cost:** After a revert in a large text, a commit that removes the restored change must not have other edits of that file. A rebase or a plain push works.
