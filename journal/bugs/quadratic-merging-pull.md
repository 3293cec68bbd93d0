# The landing after a merging pull took quadratic work

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes. Commit a8a9bf4d had introduced it.
- **Symptom:** 600 replayed commits each added a file, and one removed them. The landing after `git pull --no-rebase` took 15 s.
- **Cause:** For each original, the [check of merged originals](merged-original.md) made a trial merge with every later commit up to the removal.
- **Fix:** It first tests the pushed commit, which lacks those changes. The landing took 1.1 s. Only an original whose change the landing restores still needs the full search.
- **Test:** `TestHost_Prepare_checksAMergingPullWithLinearlyManyTrialMerges`.
