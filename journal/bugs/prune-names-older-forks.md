# A prune named forks that lacked the removed objects

- **Symptom:** A fork had merged commits from its parent by sharing layers, and then pruned them. The answer named every fork of it as retaining, also those from before the merge.
- **Cause:** A database does not store the lineage of a version. So a collection that removed or hid any inherited object assumed that every pinned version had it.
- **Fix:** A pin records its lineage. The owner passes those of the oldest 16 pinned versions, and the actor checks them in order, until one has an object that the result lacks or hides.
  A version's own packs are checked too, because an own object is only hidden if the parent has received a copy.
- **Remaining:** The search ends at a version that has no recorded lineage, such as one that only a garbage mark or a restored fork pins. All later versions count as retaining, so the answer is still never too low.
- **Cost:** Such a prune opens up to 16 more versions. Not measured.
- **Tests:** `TestPrune_namesOnlyTheForksThatHaveAMergedObject`. `TestHost_collectionsMatchModel` now requires that no collection omits a pinned version with a removed object.
  Its first form failed in 3 of 225 histories, because it also demanded the versions that an earlier collection had counted, which the catalog keeps.

## The limit of 16 versions, and the advice to purge

- **Found by:** an independent test of the admitted limits: 4 of 20 forks that predate a secret were named.
- **Cause:** The search above was linear, so it had a limit, and a version that only a garbage mark pinned ended it.
  The larger mistake was in the manual. A name stands for *any* removed object, such as last week's forced push, and step 6 said to purge each one.
- **Invariant:** Only the search, which knows the ids, selects a repository whose work may be destroyed. `Collected` still has every pinned version with a removed object.
- **Fix:** A binary search within each run of versions with one lineage, for daily collections too. Garbage marks are left out. Step 6 moves a fork's work before it purges.
- **Rejected:** One binary search over all versions: a merge that shares a pruned parent can drop objects without a collection of the fork, so the count could be too low.
  Verifying names with a stored sample of removed ids: restores and earlier releases have none, and it cannot see a fork that only pins a version.
- **Restored forks** that read only copies pinned the ancestor's current version, and were named for its later secrets. They [now pin version 0](../design/erased-bytes.md).
- **Remaining:** The pin of a restored fork that does read the ancestor's layer has no lineage, so it is named unless a later version with a known lineage answers for it. So is every fork beyond 20,000 pins.
- **Cost:** A collection that drops inherited objects opens a logarithmic number of versions for each lineage. Not measured.
- **Test:** `TestPrune_namesOnlyTheForksThatHaveAMergedObject`, now with 20 versions and a garbage mark.
