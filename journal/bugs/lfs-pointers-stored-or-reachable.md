# Pushes and merges confused stored LFS pointers with reachable ones

- **Found by** an independent model-run test of Git LFS, and one that recorded clients' requests.
- **Symptoms:** `require_lfs_objects` accepted a dangling pointer whose blob an unreachable commit had. A merge omitted the objects of commits that the target had on
  another branch. A repeated squash got 409. A merge from a parent that had collected the fork point got 500 every time.
- **Cause, invariant and fix:** See [the design](../design/lfs-pointer-check.md). The gateway finds the commits that the branch shares with the source by
  the usual negotiation, in the other direction. A new branch is compared with the default branch.
- **Cost:** Each write to a repository that requires LFS objects walks its new commits. Restoring a deleted branch with a dangling pointer is now rejected.
  A merge from a repository with LFS objects makes about five more internal reads.
- **Wrong guess:** The first version named the dangling pointer with the lowest location. In a restricted fork, that order depends on hidden objects. It now uses the id.
- **Tests:** `TestHost_addedDanglingPointersMatchModel`, `TestLFS_mergeCopiesTheObjectsOfCommitsThatTheTargetHasElsewhere`, `TestLFS_repeatedSquashChangesNothing` and
  `TestLFS_mergeFromAParentThatHasCollectedTheForkPoint`.
