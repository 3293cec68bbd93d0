# A refresh used ambiguous refspecs, and sent history again after an amend

- **Found by** an independent model-run test of `repo import`.
- **Symptoms:** With a branch named `refs/heads/master`, pruning the previous default branch `master` failed. A forced refresh from a URL doubled `size_bytes` after an amend.
- **Causes:** Git also matches the destination `refs/heads/master` of a refspec with `refs/heads/refs/heads/master`. It omits only the history of advertised commits that it has, and a new clone lacks the amended one.
- **Fix:** A negative refspec retains the branch, and a REST request deletes it if its tip is unchanged. The import adds the default branch's tip to the advertisement as a `.have` line, with 1,000 ancestors if the source lacks the tip.
- **Tests:** `TestImportPrunesDefaultBranchWithAmbiguousName` and `TestImportSendsNoHistoryOfAmendedDefaultBranch`.
- **Cost:** A forced refresh lists one ref and up to 1,000 commits. As in `git push --force`, the commits that only another rewritten branch has are still sent again.
