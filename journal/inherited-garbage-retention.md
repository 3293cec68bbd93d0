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
of one second. Not covered: an old object that a young ancestor named and left again, since the fork cannot read that ancestor's events.
The tests are `TestHost_Compact_keepsInheritedGarbageForTheRetention` and `TestHost_Compact_keepsTheRootAndTagsOfARecentRestriction`.

A model-run test of this fix found that it dropped a commit which a recent ancestor had merged from its parent: such a merge puts new layers before the
expired ones. The root of the restriction now stays until the fork's own mark expires. The test is `TestHost_Compact_keepsWhatARecentAncestorMergedFromItsParent`.
