# A merging pull restored a reverted change in a split or large file

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** After the revert, the branch replaced the file by two similar ones, or extended it beyond 4 MiB. The merging pull then landed.
- **Cause:** Git merges those files. The [trial merge](merged-original.md) could not, and kept the version of the branch.
- **Fix:** The trial follows a rename if the two files are most similar to each other. A large text counts as restored unless a descendant of the original has the version of the branch.
- **Test:** `TestLanding/siblings`, and the cases `large` and `large-kept` of `TestLanding/parts`.
- **Cost:** If the original, a later commit of its author and the branch all change one large text, the merging pull is refused even without a revert. A rebase or a plain push works.
