# The quota miscounted copied data

An independent model-run test of forks found two cases. The credit for copied objects stayed after a collection had removed them, so a fork stored 16 times
its quota. The tags of `keep_tags` got no credit, so a first push was refused.

A credit for each pack fails because merges mix packs. But rewrites keep the order of objects, so the copies are the first bytes of the own packs, and a collection
computes what remains of them. From cluster version 4 copied refs have their own credit, which only offsets refs. Credit that an earlier release left stays.
The tests are `TestHost_Compact_countsOnlyTheRemainingCopiesAsCopied` and `TestQuotaIgnoresKeptTagsAndGivesNoCreditForThem`.

A model-run test of this fix found that a collection took the older credit of refs for that of objects, and removed it. The part of the credit that may
offset refs now stays. The test is `TestHost_Compact_keepsTheCreditOfRefsThatClusterVersion3Copied`.

Open: the record does not tell whether its credit includes refs. So a fork with own refs during a collection keeps the credit of removed copies, up to the size of those refs.
The test is `TestHost_Compact_knownIssueKeepsTheCreditOfRemovedCopiesForOwnRefs`.
