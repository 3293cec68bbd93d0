# The quota miscounted copied data

An independent model-run test of forks found two cases. The credit for copied objects stayed after a collection had removed them, so a fork stored 16 times
its quota. The tags of `keep_tags` got no credit, so a first push was refused.

A credit for each pack fails because merges mix packs. But rewrites keep the order of objects, so the copies are the first bytes of the own packs, and a collection
computes what remains of them. From cluster version 4 copied refs have their own credit, which only offsets refs. Credit that an earlier release left stays.
The tests are `TestHost_Compact_countsOnlyTheRemainingCopiesAsCopied` and `TestQuotaIgnoresKeptTagsAndGivesNoCreditForThem`.

A model-run test of this fix found that a collection took the older credit of refs for that of objects, and removed it. The part of the credit that may
offset refs now stays. The test is `TestHost_Compact_keepsTheCreditOfRefsThatClusterVersion3Copied`.

That let every fork with own refs keep the credit of removed copies, up to the size of those refs. A record whose credit starts at cluster version 4 now says that it includes no refs.
The test is `TestQuotaGivesNoCreditForRemovedCopiesToAForkWithManyRefs`.

The tags that an earlier release kept have no stored credit. Before it refuses a push to a fork with a tag list and no such credit, the owner now exempts the tags that equal those of
the restricted ancestors. That costs a refused push one more call to its worker. The test is `TestUpgrade_inheritedTagsDoNotCountAgainstTheQuota`.

## Open

Two cases need a figure that an earlier release did not store.

| Case | Why it cannot be computed | Test |
|---|---|---|
| The credit that 5c1499f gave outlasts the copies | It is one sum for objects and refs | `TestHost_Compact_knownIssueKeepsTheCreditOfRemovedCopiesForOwnRefs` |
| The tags that 5c1499f kept have no credit if none is annotated, or once the fork has copied its ancestors | Only a tag list proves `keep_tags`. In another fork, the comparison would confirm the guessed name of a hidden tag. Copied ancestors leave nothing to compare with | `TestUpgrade_inheritedTagsDoNotCountAgainstTheQuota` |
