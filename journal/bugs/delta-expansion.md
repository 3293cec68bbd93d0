# A compaction expanded a repository 500 times

An independent model-run stress test found it: 1,000 deltas on the end of a chain of depth 50 were each stored whole, 250 MB under a quota of 1 MiB.

A merge now cuts one delta for each base, stops cutting after 64 MiB, and uses at most half of the remaining quota. Other chains stay deeper, and are slower to read.
A collection could expand deltas in the same way by removing their base. It now fails if that exceeds the quota.
The tests are `TestMerge_cutsChainsOnlyWithinItsLimits` and `TestRewrite_refusesToExpandDeltasBeyondItsLimit`.

A model-run test of this fix found that a small quota then refused the flattening of inherited deltas with hidden bases, and so every push that waited for it.
A copy of inherited data may now grow by 1 GiB more, outside the quota. The test is `TestHost_Compact_expandsInheritedDeltasBeyondTheQuota`.

A second such test found that the allowance was chosen for the whole rewrite. A fork's own deltas used it, and got credit as copies, while copies in the own packs
had none, so their prune failed with 413. It now applies to each inherited entry, and the credit is measured in the new pack. A flattening whose collection exceeds the quota
keeps the garbage instead. The tests are `TestHost_Compact_expandsCopiedDeltasBeyondTheQuota`, `TestHost_Compact_countsTheExpansionOfOwnDeltasInAFork`
and `TestHost_Compact_flattensWithoutACollectionThatExceedsTheQuota`.

A third found that the removal of an inherited base offset the growth of an own delta, although that base had never counted against the quota. A prune left a fork
at three times its `max_bytes`. Removed inherited entries now offset only inherited growth, so that prune fails with 413 and the fork stays writable.
The test is `TestHost_Compact_givesNoQuotaCreditForRemovedInheritedObjects`.

A flattening that expands inherited deltas by more than the 1 GiB fails, and so did every push that waited for it. Without the limit, a small push could again fill a disk.
The owner now remembers that failure until `max_bytes` changes, and pushes and merges proceed on the long lineage. With 1.2 GB of expansion, the first push took 5.8 s instead of getting 503.
Cost: each such fork and each new owner repeats the attempt, and the lineage grows with each generation. `TestHost_Prepare_continuesAfterAFlatteningAboveTheGrowthLimit`
covers the worker's part with a limit of 100 KiB. The owner's part needs the real limit, and was checked only on a running node.

A fourth found that a cut was priced at the object's uncompressed size. A log file of half the spare quota was never cut, and after 4,300 pushes go-git refused the clone.
From a depth of 2,000, at each 50th delta, a merge now deflates such an object to measure it. Cost: up to 64 MiB of extra compression in a merge. The test is `TestMerge_cutsAChainIfTheCompressedObjectFitsItsLimits`.
The first version cut from a depth of 50. An independent model-run review found that those cuts filled a quota of 1 MB after 384 kB of pushes.

Open: a chain still grows if the compressed object exceeds half of the spare quota. A forced cut at a depth of 4,095 was tried: the merge then failed with `quota exceeded`, and pushes wait for compactions.
Exempting that cut from the merge's limit would take the repository above its quota, which refuses pushes too.
The test is `TestMerge_knownIssueKeepsALongChainWithoutSpareQuota`.
