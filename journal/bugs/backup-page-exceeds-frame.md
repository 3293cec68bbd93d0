# A page of a backup's listing exceeded the frame limit

- **Found by** an independent model-run review, from the size of `RemovedIDs` and labels.
- **Symptom:** On three nodes with one shard, 4,100 forks had 16 maximal labels and 13 long default branches each. `backup create` through either other node than the leader failed with `has 75262897 bytes, the limit is 67108864`. With two shards it succeeded.
- **Cause:** The gateway asked the shards for all 4,096 records of a page at once, which leaves 16 KiB for each. Labels can take 5 KiB, `RemovedIDs` and `CopiedTargets` 8.5 KiB each, and `ForkBranches` 16 KiB.
- **Fix:** The gateway assembles the page from listings of 1,000 records, so the `backup` command of an earlier release works too.
- **Test:** `TestListRecords_returnsAPageThatExceedsOneFrame`.
- **Cost:** Five listings for each page instead of one.
