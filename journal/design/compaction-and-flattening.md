# Compaction and flattening

## Problem

Each push adds a pack and each fork adds a layer, and a lookup may examine all of them. Neither
100,000 pushes nor 1,000 levels may make that slow, and an ordinary session of 54 pushes should pay
nothing.

## Packs

Compaction starts at 128 inline packs or 2 MB of them. It merges a contiguous range, so the oldest
copy of an object stays the oldest, and takes in an older pack only if that is at most twice the
size of the newer ones together. A pack of 32 MB is never rewritten, which bounds the time of a merge
and keeps a large push from being copied. Pushes wait at 4,096 packs or 12 MB inline.

The policy alone, simulated in `TestPlanMerge_boundsPacksAndRewrites`:

| Pushes | Pushed | Packs at the end | Rewrites per byte |
| --- | --- | --- | --- |
| 50,000 of up to 8 KB | 42 MB | 28 | 4.6 |
| 50,000 of up to 256 KB | 676 MB | 140 | 2.5 |
| Up to 128 MB each | 8 GB | 319 | 0.4 |

Before packs from 1 MB had [a compaction of their own](hot-repository.md), the rewrites were 6.0, 3.7 and 0.4.

The object cache is keyed by pack, so at first each merge emptied the cache of a busy repository.
Moving the entries to the merged pack took `bench hot-repository` from 1,330 to 724 µs of cluster CPU
per push, and from 1,240 to 2,450 pushes/s (one run each, load average about 100 on 32 vCPUs). Merging
is then a quarter of the worker's CPU, and no push was refused.

## Refs

Folding the layers into one sorted list per fork would copy 50,000 inherited refs at every
activation, and a copy-on-write list would copy a repository's own refs at every push. Instead each
layer is a few sorted runs of geometrically decreasing length. A lookup searches them from the newest,
and a listing merges them. Deleting a ref leaves an entry only if an ancestor has that ref, so lock
refs that come and go take no space.

## Layers

Forking a repository with more than 16 ancestors first copies its newest layers into it, by the same
geometric rule, until at most 12 remain. The first ancestor is never copied.

| Option | Outcome |
| --- | --- |
| Flatten in the background after a push, from 8 ancestors | Rejected by reasoning. If a baseline has exactly 8, each of its 10,000 forks copies them, although none is ever forked. |
| **Flatten when the repository is forked** | Chosen. While building a chain 1,000 deep, fork p50 was 8.1 ms and p99 46 ms, against a p50 of 8.6 ms without flattening. |
| Refer to an ancestor's large packs instead of copying them | Not built: it needs a second path, because a restricted layer has hidden objects. A large layer [stays in the lineage](../bugs/fork-waits-for-flattening.md) instead. |

A restricted fork sees what its root reaches. Flattening can move the root out of the remaining
ancestors, so the lineage remembers the replaced layers (`Lineage.Flattened`) for that one traversal.
The next restricted fork resets the list, which bounds it.

Flattening changes no pin. That avoids a protocol across shards, and costs disk: deleted ancestors
stay until their last descendant is deleted.

## The behavior in release 0.5

### Storage

A **layer** is the immutable set of packs and ref changes that one repository had stored itself at one version. A fork is a
catalog record that lists its ancestors' layers. It **pins** its parent's version, which keeps that version on disk. A whole fork has no
database until its first write. Four background tasks keep this storage small:

- **Compaction** starts when a repository has 128 small packs, 2 MiB of inline packs or 32 MiB of packs in database rows and files below 1 MiB. It merges
  packs into geometrically growing sizes of up to 32 MB, and moves those rows to a file. It cuts delta chains at depth 50, with at most half of the remaining quota.
- **Flattening** starts when a repository with more than 16 ancestors is forked. It copies the newest inherited layers into that
  repository, so that at most 12 remain. The fork waits for the copy. A garbage collection of that repository delays the copy: forks wait for it
  during its first 3 seconds, and after that inherit all layers. If the copy would include a layer of 32 MiB or more, both counts start at
  the newest such layer, which stays shared. It must be among the first 49, and those from the second up to it must have at most 4 MiB of refs and inline packs. If an ancestor is deleted, the copy leaves out the
  hidden objects, and the unreachable ones whose retention has ended. A push also waits for a flattening if the inherited layers after the first have
  over 16 MiB of ref changes. A flattening that would expand deltas by over 1 GiB beyond the quota is abandoned.
- **Pruning** removes the versions that only deleted forks had pinned, at the next checkpoint.
- **Garbage collection** removes [unreachable objects](../../docs/garbage-collection.md), and frees the disk space of
  deleted ancestors.
