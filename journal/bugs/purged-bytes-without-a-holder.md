# Erased bytes stayed on disk although the search found no holder

- **Found by:** independent tests of the write path and of the core promises, which read the disks after "Erasing a secret".
- **Symptoms and causes:**
  - A purged repository with a fork kept its later small pushes. A database always keeps its newest 16 versions, and only files were swept.
  - A purged fork with an older fork of its own kept a secret that it had merged. Its pins could only be removed together.
  - A live fork kept a superseded version of its purged parent, for the same reason.
  - A restored fork, or one that had released a deleted chain, pinned versions only so that prunes count it.
- **Invariant, fix and cost:** See [the design](../design/erased-bytes.md).
- **Tests:** `TestErasure_leavesNoBytesWithoutAHolder` has the first three cases, and `TestRestore_pinsNoLaterVersionOfACopiedRoot` the last.
  Without the fix, `TestErasure_disksMatchTheSearch` found such bytes in three of its four histories.
