# An independent check of the release of single versions

It covers [the final commit and `UnpinVersions`](../design/erased-bytes.md), and the purge of a namespace. Each run built four chains of
2 to 10 plain or restricted forks that merged from their parents, and purged every ancestor in random order. It then forced checkpoints,
restarted all nodes without caches, and ran `git clone --mirror` and `git fsck` on each fork. The machine was busy.

| Event | Runs | Repositories verified | Broken |
|---|---|---|---|
| Each node is killed in turn, while forks and merges race with the purges | 2 | 117 | 0 |
| A rolling upgrade from cluster version 5, with forks that the earlier release restored | 2 | 168 | 0 |
| A forced recovery of five nodes that drops purges, among them those of the newest version's holder | 5 | 64 | 0 |
| Backups during the purges, then restores of the last one and of a salvage | 2 | 319 | 0 |
| A namespace purge with restorable ancestors, whose forks are in another namespace | 2 | 55 | 0 |

A wrong guess: clones alone are a weak check. With a build whose deleted forks release every pin, they passed in three of five runs,
probably because databases keep recent versions without a pin. `backup create` refuses an unpinned version, so the last six runs of the table also
end with one. That build failed both runs that had a backup after the purges.

- **Broken:** [a salvage without the catalog](../bugs/salvage-of-a-final-version.md) lost what forks inherit.
- **Tests:** the lower bound on `retaining_forks` in the restore tests was too weak. In one of them, two unrelated forks satisfied it.
  All four now require the exact count, as `TestGC_countsADescendantThatHasCopiedTheRemovedObjects` already did.
- **Read, but not run:** a purged fork now relies on the lineages in its pins. Before cluster version 4, a merge did not add its lineage to a
  direct pin of the same version. That needs a restore and a merge while 06eae7c still ran at cluster version 3, and no later write to the parent in between.
