# A salvage trusted versions that no record described

Found by an independent model-run test and by reading. In the first three cases, `gitfleet salvage` exited with 0.

## Invariant

A salvage stores a lineage that no catalog has recorded only if its layers have every commit, tree, blob and delta base that their packs name.
It prefers a database to the log only if that continues the log's history.

| Fault | Fix |
|---|---|
| A fork inherited a later version of its parent, which a forced push and a collection had emptied. `verify` and `restore` succeeded, and clones got 500 | The external ids of each pack index are looked up in the lineage. If one is missing, the fork is named and omitted |
| A database of a dropped history had more effects than the log, and replaced the log's acknowledged pushes | Its version at the log's sequence number must have the log's effect id. If that version is pruned, the repository must have had no forced recovery |
| A database that was ahead of the log had the first push, but the backup got SHA-1 and `main` | Both settings are inferred from the refs |
| A fork without its catalog was saved without its ancestors | The first check also covers every version without a record |
| The databases of a snapshot were not read if the node had stopped between storing its catalog and moving them | They are read from the sealed directory. The [deltas of a low disk](interrupted-snapshots.md#below-1-gib-free) are decoded into a temporary one |

Rejected: checking every repository, because a recorded lineage needs no check, and a false alarm would omit pushes.
Also rejected: keeping the broken fork with a warning, because `backup verify` would then accept a backup that cannot be cloned. Its layer stays in the store, and the directory can be salvaged again.

## Files that were merged from a collected branch

An index does not name the blobs and subtrees that its trees take from older packs, so a fork that had merged a file from a branch which its ancestor later
collected passed the check. The salvage now opens the lineage in the store as an object database, and reads each tree of the layers that follow the replaced ancestor.
The ancestor's own trees are skipped, so the cost follows the fork's size. `TestSalvage_omitsAForkWithAFileThatTheLaterAncestorLacks` failed before.

## LFS objects of a replaced ancestor

A fork can point to an LFS object that only its ancestor stored. If the later version had collected it, the salvage exited with 0, and the restored fork could not be checked out.
The salvage now reads the pointers of the same layers, names a missing object as damage, and exits with 1. It keeps the fork, unlike for a missing blob: the history can be cloned,
an upload repairs it, and a pointer may never have had an object. Test: `TestSalvage_namesAnLFSObjectThatTheLaterAncestorLacks`.
