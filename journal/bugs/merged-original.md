# A merging pull landed a reverted change again

Superseded by [Landing by merge](../design/landing-by-merge.md).

- **Found by** an independent model-run test of Git clients.
- **Symptom:** A commit was replayed and reverted. Its author ran `git pull --no-rebase` and landed, which restored the change. So did `git pull --rebase` if the message began with an empty line.
- **Cause:** The copy and its revert cancel each other, so git's merge takes the original's change, and that fast-forward was not checked. A rebase removes the empty line, so the messages differed.
- **Fix:** The server examines each merge in which one parent has an original and only the other has its copy. It merges that original into the other parent, and resolves conflicts to the latter. The original has landed, so whatever this changes was undone. The landing is refused unless the tip has that change again, or a descendant of the original provably lacks it. A conflict resolution can also restore a whole change, so that is still tested separately. Messages are compared without surrounding whitespace.
- **Cost:** A merge that resolves a conflict by restoring the landed version is refused too. So is one whose author removed the restored change and edited its lines in the same commit. A plain push accepts both.
- **Earlier version:** It compared only whole changes and ignored where original and copy met, so it missed a [merged branch](revert-undone-by-merged-branch.md), an [emptied file](revert-undone-after-emptied-file.md) and a [later edit](revert-undone-after-later-edit.md).
- **Tests:** `TestLanding/pulls`, `/merges` and `/parts`. Seed 38 of `TestHost_Prepare_landsEachChangeOnceInRandomHistories` had restored a removed file unnoticed. That model now allows a refusal only if the source has such a file.
