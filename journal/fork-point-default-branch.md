# A new default branch moved the fork point

- **Found by** an independent model-run test of the REST API.
- **Symptom:** After a `PATCH` of `default_branch` in an unwritten fork, `compare` and `diff` started at the other branch, or got 400 if that did not exist. The first write made it permanent.
- **Cause:** Until the first effect stores the fork point, it was derived from the current default branch.
- **Fix:** From cluster version 4, such an update keeps the first name in `RepoState.ForkBranch`, from which the fork point is derived.
- **Test:** `TestDiffsAndSearches/new-default`.
- **Cost:** One more field in those records. A fork point that has already moved stays.
- **Regression:** An independent model-run test found that a fork had no fork point if it corrected a default branch that did not exist in its parent.
  `FindForkPoint` then uses the current default branch. The test is `TestDiffsAndSearches/corrected`.
- **Open:** In such a fork, a second change before the first write still moves or removes the fork point, as in 5c1499f. The catalog has no refs, so it cannot keep the first name that exists.
  The same test has the expected failure.
