# A prune named forks that lacked the removed objects

- **Symptom:** A fork had merged commits from its parent by sharing layers, and then pruned them. The answer named every fork of it as retaining, also those from before the merge.
- **Cause:** A database does not store the lineage of a version. So a collection that removed or hid any inherited object assumed that every pinned version had it.
- **Fix:** A pin records its lineage. The owner passes those of the oldest 16 pinned versions, and the actor checks them in order, until one has an object that the result lacks or hides.
  A version's own packs are checked too, because an own object is only hidden if the parent has received a copy.
- **Remaining:** The search ends at a version that has no recorded lineage, such as one that only a garbage mark or a restored fork pins. All later versions count as retaining, so the answer is still never too low.
- **Cost:** Such a prune opens up to 16 more versions. Not measured.
- **Tests:** `TestPrune_namesOnlyTheForksThatHaveAMergedObject`. `TestHost_collectionsMatchModel` now requires that no collection omits a pinned version with a removed object.
  Its first form failed in 3 of 225 histories, because it also demanded the versions that an earlier collection had counted, which the catalog keeps.
