# A count missed a fork that released its parent meanwhile

`retaining_forks` was 0 while a grandchild served the pruned commit. The prune had listed its only child. That child was then purged, and the
grandchild copied what it needed, pinned the pruned repository and released the child. The walk found no record of the child, and never
listed the repository's pins again. The manual's steps invite this, because they purge forks and then repeat the prune.

## Fix

A fork pins the ancestor before it releases the deleted parent. So after a walk, the prune lists the children of every visited repository
once more, and visits the new ones. That doubles the calls of a count.

Repeating this until nothing changes was rejected, because it never ends for a baseline that is forked continuously. A fork can therefore still
be missed if it moves twice during one count, which takes two purges and two copies. Counting each missing record as 1 was rejected too,
because it gives no bound for the forks below it.

`TestPrune_countsAForkThatReleasesItsParentDuringTheCount` holds the prune at a failpoint, and got 0 before the change.
`TestPrune_countsAForkWhoseTwoAncestorsArePurgedDuringTheCount` is the expected-failure test of the remaining case, and gets 0.
