# A new default branch moved the fork point

- **Found by** an independent model-run test of the REST API.
- **Symptom:** After a `PATCH` of `default_branch` in an unwritten fork, `compare` and `diff` started at the other branch, or got 400 if that did not exist. The first write made it permanent.
- **Cause:** Until the first effect stores the fork point, it was derived from the current default branch.
- **Fix:** From cluster version 4, such an update keeps the earlier names, up to 16, in `RepoState.ForkBranches`. The fork point is derived from the first that exists.
  The first fix kept one name. An independent model-run test found that it failed if that branch did not exist in the parent.
- **Tests:** `TestDiffsAndSearches/new-default` and `TestDiffsAndSearches/corrected`.
- **Cost:** One more field in those records. A fork point that has already moved stays.
