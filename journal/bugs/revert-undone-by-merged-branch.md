# A reverted change lands again with a merged branch

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes. 5c1499f has it, c2bb9c4d does not, and ec4b1939 introduced it again.
- **Symptom:** A commit was replayed, a branch began from it, and the commit was reverted. Its author ran `git pull --no-rebase`, merged that branch and landed, which restored the change.
- **Cause:** `hasDeliberateRestoration` takes any added parent that descends from the copy and has the change for the [revert of the revert](reverted-revert-refused.md).
- **Fix:** The [check](merged-original.md) now examines only the merge in which the original meets its copy. That function is deleted.
- **Test:** The case `branch` of `TestLanding/merges`.
