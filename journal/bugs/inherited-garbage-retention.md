# A purge of the parent ended the retention in its fork

An independent model-run review of the collection's roots found it, and a model-run test of backups found the same loss in a fork that was
restored without its parent. A commit that had just become unreachable vanished within seconds.

Only a repository's own packs were protected. The review that absorbs a deleted ancestor treated all inherited garbage as expired.

Without an expired mark, every visible object of an inherited layer is now a root, and the review sets a mark so that a later collection
decides. That alone would never free a chain whose repositories each live less than a day. So the layers that an ancestor had
inherited a day ago serve as the marked version. A restored repository has no such time, and waits for its own mark.

The first version made every inherited tree a root. A tree is selected with all its entries, so a fork copied its baseline, which
`TestBackup_restoresSettingsAncestryAndVisibilityIntoAnotherShardCount` noticed. Now only the trees and blobs that no commit of their pack reaches are roots.

Cost: an ancestor with recent garbage stays a day or two longer. `TestGC_chainThatForksAndDeletesUsesBoundedDisk` relied on the bug, and now sets a retention
of one second.
The tests are `TestHost_Compact_keepsInheritedGarbageForTheRetention` and `TestHost_Compact_keepsTheRootAndTagsOfARecentRestriction`.

A model-run test of this fix found that it dropped a commit which a recent ancestor had merged from its parent: such a merge puts new layers before the
expired ones. The root of the restriction now stays until the fork's own mark expires. The test is `TestHost_Compact_keepsWhatARecentAncestorMergedFromItsParent`.

A model-run review found that no mark expires in a chain of young forks, so that root stayed readable for ever. It now also expires with a layer whose repository descends from
the last restricted one, because that layer was written with the restriction in place. The tests are `TestHost_Compact_removesTheUnreachableRootOfAnExpiredRestriction`
and `TestAncestorStates_isRestrictionExpired_needsAnExpiredDescendantOfTheSource`.

A fork also removed an old commit that a recent ancestor had named and dropped again. The fork's owner now asks each recent ancestor for the old values in its events, and
keeps those. Without an answer no layer counts as expired. That costs one call for each such layer, and needs cluster version 4. The tests are
`TestHost_Compact_keepsWhatARecentAncestorNamedAgain` and `TestSetInheritedRetention_listsWhatAPurgedRecentAncestorDropped`.

A model-written upgrade test found that before the rise the owner skipped those calls but still expired the layers, and so removed such a commit. Until the rise, no layer now
expires if a recent one follows it. A purged ancestor can therefore stay until `gitfleet repo gc` runs on its fork at version 4. The test is `TestUpgrade_forkKeepsTheCommitThatItsPurgedParentNamedAgain`.

The calls missed an ancestor that a flattening or a collection had removed from the lineage, and a purged one whose events had expired. The effect that shortens a lineage now
adds to the repository's record those former targets of the removed ancestors that the kept layers store. The others are in the copy, which is recent itself. The list needs no
times, because it expires with the layer that has it. Protecting all older layers instead would never free a chain.

A list is unknown if an ancestor gave no answer, lacks an event since its first rewind, or has too many targets, and after a flattening for the size of the refs. No layer
then counts as expired while that one is recent. Cost: such garbage stays longer, a record grows by up to 256 ids, and each flattening makes one call for each recent ancestor.
The tests are `TestSetInheritedRetention_listsWhatAFlattenedAncestorDropped`, `TestHost_Compact_keepsWhatACopiedAncestorNamedAgain` and `TestHost_Compact_keepsOldGarbageIfAnEventOfARecentAncestorHasExpired`.

A restore [lost these targets](restored-former-targets.md) too.
