# Merge bases with equal commit times gave other results than git

Independent model-run tests found two cases.

**A merge of four bases had another tree,** in 12 of 24 constructed histories. Git merges the bases in order of time, and equal times in the order of its traversal, which
depends on its commit graph. `mergeInGitOrder` compared only the rotations of one order. **Invariant:** a merge succeeds only if every order that git could choose gives one tree.
The state after some bases depends only on their set, so `addTiedBases` checks all orders of n tied bases with about n·2^(n-1) merges instead of n·n!. It refuses more than 8.
Refusing more than three, as a design review proposed, would have refused agents that commit within one second; a test lands five.

**`merge_base=true` chose another base than `git diff A...B`.** Of the newest bases git prints the one that its walk by commit time finds first. `FindNewestMergeBase`
repeats that walk, only if there is a tie. A commit graph file can make git itself choose the other one.

Test: `TestMergeBases_withEqualCommitTimesAgreeWithGit`.
