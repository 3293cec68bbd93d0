# A version stays on disk only while a fork reads it

## Problem

The search reads lineages, but the disks kept versions that no lineage named. So [an erasure could end](../bugs/purged-bytes-without-a-holder.md)
with the secret on every disk, and nothing to purge.

## Invariant

If a fork or its ancestor is deleted, the fork pins only the versions of that ancestor which it or its forks read. A deleted
repository stores only its pinned versions. A pin that only serves `retaining_forks` is a direct one on version 0, which has no bytes.

| What else reads or discards these versions | Rule |
|---|---|
| A merge that shares the parent | `FreezeLineage` precedes the release, as for a whole ancestor |
| Older ancestors, which a pin's lineage keeps | The fork first pins each required layer directly |
| A forced recovery of the fork's shard | Three voters have the lineage or the deletion before the release |
| A forced recovery of the ancestor's shard | A frozen fork claims every layer again. No final commit applies while pins may be missing |
| A pin that a recovery has rebuilt | It has no lineage, so its repository releases nothing |
| The count of a prune | A fork never loses its last pin on an ancestor this way, so the walk still reaches its descendants |
| Backups and restores | They read pinned versions, and an import has references of its own |

## Options

| Option | Result |
|---|---|
| Keep only pinned versions in a deleted database | Not enough: it must keep its newest version, which scans and snapshots demand |
| **A final effect that retires every pack** | Chosen. The owner builds it without an actor. Its refs dangle, as they already did for swept files. It is skipped while the newest version is pinned |
| Request a log erasure with that effect | Rejected: each expired parent would make three nodes checkpoint all shards. The periodic erasure keeps the 20 minutes |
| Let the search report pinned versions | Rejected: it would tell the operator to purge innocent forks |
| Release superseded versions of a live parent too | Not built: the freeze would make every later merge of the fork copy. A prune of the parent names such a fork |
| **Release single versions if either side is deleted** | Chosen. It reuses the steps that release a whole ancestor |

The cost is one log entry for a purged repository with later packs, and a review with its pins for each fork that has an unread version. It was not timed.
A fork that has only copies is now counted but not named, because it keeps no byte of the ancestor. The search finds it.

## The model test

`TestErasure_disksMatchTheSearch` forks, merges, leaks, prunes and purges at random, around kills, a disk that loses its recent writes, new nodes
and a forced recovery. It purges every ancestor, requires that a blob is in some file exactly if the search has a holder, and clones each
repository without caches. The cluster tests cannot cut the power, so the old disk stands in for that. The forced recovery loses no write.

A wrong guess: its first form left databases on two of five nodes, which looked like a leak of moves. Those nodes had no replica of the one
repository whose prunes forced the checkpoints. It now prunes one in each shard.

## What remains

- A live fork C of a live fork F keeps its superseded pin on F. That pin's lineage keeps a version of F's purged parent, and no prune names it.
  F could ask C for a review, and C could release the pin, at the price of its freeze.
- A deleted repository with over 128 forks asks none of them for a review. It does get its final commit.
- Nothing reviews the repositories that were deleted before cluster version 6, until one of their pins is removed.
