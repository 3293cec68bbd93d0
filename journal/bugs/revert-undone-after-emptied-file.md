# A merging pull lands a reverted change again after a file was emptied

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes. 5c1499f has it, c2bb9c4d does not, and ec4b1939 introduced it again.
- **Symptom:** A commit that added one file and removed a line of another was replayed and reverted. Its author emptied the second file, ran `git pull --no-rebase` and landed, which restored the first.
- **Cause:** `retainsChangedLines` returns false for a [removed or emptied file](reverted-deletion-after-rename.md), where it cannot decide. `checkMergedOriginal` concludes that the landing lacks the change.
- **Fix:** The [check](merged-original.md) now refuses unless it can show that the restored change was removed.
- **Test:** The case `emptied` of `TestLanding/merges`.
