# A merging pull lands the rest of a reverted change after an edit

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of the landing fixes. 5c1499f has it too.
- **Symptom:** A commit that added a file and changed a version number was replayed and reverted. Its author changed the number again, ran `git pull --no-rebase` and landed, which restored the file.
- **Cause:** `checkMergedOriginal` refuses only a landing that retains the whole change.
- **Fix:** The [check](merged-original.md) now computes what the merge restores, and refuses any remainder of it.
- **Test:** The case `edited` of `TestLanding/merges`.
