# A merge ignored or miscounted its LFS objects

- **Found by** two independent model-run tests, of Git LFS and of admitted bugs.
- **Symptoms:** A merge that exceeded the quota got 413, but left objects and turned on `require_lfs_objects`. A small merge from the parent copied a 5 MiB object
  instead of sharing it. The limit of 10,000 copies counted objects that the target had.
- **Cause:** The gateway learned which objects were missing only by protecting them, after it had chosen to copy. [Its dry run](lfs-objects-of-rejected-merge.md) ended
  before the checks of the quota, of pointers and of new ref names.
- **Invariant:** A merge writes nothing until it has passed every check on the state of that moment.
- **Fix:** A plan only reads, in pages. Its size decides on sharing and on the limit. The dry run passes every check with the copies assumed, and returns the bytes that it
  would store. A copy does not turn on the setting; the first write that points to it does, unless that also adds a dangling pointer.
- **Cost:** A merge whose objects the target has all is now a dry run first too, so it sends its Git objects twice. Not measured.
- **Speed:** 10,000 small objects, copied one by one, exceeded a client's timeout of 60 s on a busy machine. Eight are now copied at once.
- **Open:** If the branch or the quota changes during the copies, they stay until a collection or a prune. Hiding them until the merge commits needs staged LFS objects, a new stored form.
- **Tests:** `TestLFS_mergeThatALateCheckRefusesChangesNothing`, `TestLFS_mergeFromTheParentSharesALargeObject`, `TestMerge_limitCountsOnlyTheMissingLFSObjects`, and the expected failure
  `TestKnownIssue_mergeThatLosesARaceLeavesItsLFSObjects`.
