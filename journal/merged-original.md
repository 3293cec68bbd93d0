# A merging pull landed a reverted change again

- **Found by** an independent model-run test of Git clients.
- **Symptom:** A commit was replayed and reverted. Its author ran `git pull --no-rebase` and landed, which restored the change. So did `git pull --rebase` if the message began with an empty line.
- **Cause:** The copy and its revert cancel each other, so git's merge takes the original's change, and that fast-forward was not checked. A rebase removes the empty line, so the messages differed.
- **Fix:** A fast-forward landing is refused if it adds the original of a copy whose change the tip has lost, and all descendants of that original have the change. Messages are compared without surrounding whitespace.
- **Cost:** A merge that resolves a conflict by restoring the landed version is refused too. A plain push accepts it.
- **Open:** The check misses a [merged branch](revert-undone-by-merged-branch.md), an [emptied file](revert-undone-after-emptied-file.md) and a [later edit](revert-undone-after-later-edit.md).
- **Test:** `TestLanding/pulls`.
