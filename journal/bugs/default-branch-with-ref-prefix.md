# A default branch named `refs/heads/NAME` became `NAME`

- **Found by** an independent model-run reading of the import, and then shown on a node. `git checkout -b refs/heads/main` creates such a branch.
- **Symptom:** The import succeeded with another default branch than the source's. A REST commit or merge without `branch` addressed `NAME` instead of the default branch.
- **Cause:** The API accepts a short or a full name, and removes one `refs/heads/`. The import and the gateway passed it short names that they had read themselves.
- **Fix:** All six places pass the full name.
- **Test:** `TestDefaultBranchKeepsANameThatBeginsWithRefsHeads`. No cost.
