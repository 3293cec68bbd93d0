# A count missed a fork that released its parent meanwhile

`retaining_forks` was 0 while a grandchild served the pruned commit. The prune had listed its only child. That child was then purged, and the
grandchild copied what it needed, pinned the pruned repository and released the child. The walk found no record of the child, and never
listed the repository's pins again. The manual's steps invite this, because they purge forks and then repeat the prune.

## First fix

A fork pins the ancestor before it releases the deleted parent. So after a walk, the prune listed the children of every visited repository
once more, and visited the new ones. A fork could still be missed if it moved twice during one count, which takes two purges and two copies.

## Fix

**Invariant:** pins lead from a repository to each descendant at all times. Take a fork that the walk has missed, and its path of pins
when the last listing ended. The first pin on that path that the walk has not seen was added after the listing of its repository. Either it
belongs to a new fork, whose source was live and was therefore judged, or a fork has claimed it. So the walk is complete if no repository
has had a claim since its listing. The catalog keeps the log index of the last claim, and the walk lists the parents again until those
indexes are unchanged. After 8 passes it answers 20,000. Leaves are not listed again, so a flat family now costs one extra call instead of twice as many.

A fork that releases a restored fork marks its own record instead, and the scan of all records could miss that in the same way. The mark
counts as a claim on its shard's unknown ancestor, which costs a prune a second call to each shard.

| Option | Why not |
|---|---|
| Repeat until no child is new | It never ends for a baseline that is forked continuously. Nor is it a proof: a fork can move to an ancestor between that one's listing and its parent's |
| Repeat until two walks are equal | A pin can be claimed and released between them |
| Count each missing record as 1 | It gives no bound for the forks below it |
| A counter in the record | It is a stored form, and a purge removes it with the evidence |
| **33 log indexes in each shard's memory, by a hash of the id** | Chosen. A collision or a restart only causes another pass |

A node of release 06eae7c reports no index. Its forks are listed twice, as after the first fix, so the guarantee begins with cluster version 5.

`TestPrune_countsAForkThatReleasesItsParentDuringTheCount` and `TestPrune_countsAForkWhoseTwoAncestorsArePurgedDuringTheCount` hold the
prune at failpoints. The first got 0 before the first fix, and the second before this one.
