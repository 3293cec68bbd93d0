# Erasure: an exact search, and a count that errs only upwards

## Problem

`retaining_forks` answered two questions with one number: which forks keep a repository's bytes on disk, and which can
serve a removed object. For the second it asked the forks for a sample of 256 removed ids, and found the forks through pins.
Ten forks each had one file of a prune of 2,000 files, and the count was 2. After a restore that had lost a link, it was 0.
Each earlier fix had added a special case to the sample or to the restore.

## Invariants

- **Search.** A repository stores exactly the objects of its own layer and of the layers in its lineage. A name of the page
  is in `holders` if a live or restorable repository with that name has an id, and in `unsearched` if a lookup failed.
- **Count.** Every possible descendant counts, unless its record proves that it has only a clean version of the repository.

Compaction, collection and flattening replace layers. The search names exact versions, so one that is gone is an error and
makes the name unsearched. Merges and pushes copy objects into the fork's own layer. A restore gives layers new ids, which
the search does not depend on. A failover repeats the call, which changes nothing.

## The search

The gateway lists one page of live and restorable names, and sends each shard its share. The owner looks up each inherited
layer once for the call, and then each own layer. A worker opens a layer's pack indexes without activating an actor. Only a
restricted fork with a hit in its restricted layers needs the visibility check. Each lookup waits for the limiter as elastic work.

Deduplicating layers across shards was rejected: it needs a second round of calls, and saves one index lookup for each shard.

## The count

| Option | Result |
|---|---|
| Count only pins | Exact for the bytes on disk, but 0 while a fork serves a merged copy. Rejected |
| Store every removed id, and search the forks in each prune | Exact, but the stored set grows without bound, a count reveals the content of other namespaces, and it needs the same links. Not built |
| Count every fork that its record does not prove clean | Chosen. It reads no pack, and depends on no other tenant's content. A written fork counts even if it is clean |

`retaining_fork_names` names only the forks that pin a collected version. The manual of 06eae7c says to purge the named forks,
so naming the merely unsearched ones would have destroyed innocent repositories.
A walk that cannot finish returns 20,000, because a shard that fails hides an unknown number of descendants.

## Links that a restore loses

Pins do not lead to a fork that was restored without its parent, nor from a restored repository to the forks of its original.
So each shard also scans its records for forks whose parent is not live, if either side was restored.

- **First attempt: select them by namespace**, their own or their parent's. It needed no new stored field. A test with
  `team/base`, `agents/middle` and `agents/task` still got 0, and unrelated repositories of the namespace were counted.
- **Counting all of them for every repository** is safe, but one such fork would keep every count in the cluster above 0.
- **Chosen: a root id**, which a fork inherits through its pin and a backup keeps. Only forks from before cluster version 5 have
  none, and those count for every repository. It adds 21 bytes to a fork's record and to its pin, and no log entry.

A fork that releases a purged, restored fork would leave no trace of the restore, so it first adds a marker to its pinned ancestors.
The scan reads every record of the cluster, in parallel on the shards and as elastic work. It runs only for a repository that has
collected something or was restored, and [a shard without restored forks skips it](../bugs/erasure-procedure-gaps.md). An index of restored forks would avoid it, but needs a migration and was not built.
The parent link itself is not repaired, so `GET forks` still omits such a fork.

## Measurements

Three nodes and the client shared 4 cores of a busy machine. One baseline had 10,000 forks, and a page had 1,000 names. Each row has three runs.

| Case | Whole search | Slowest page | Repeated prune |
|---|---|---|---|
| Unwritten forks, which all have the id | 0.15, 0.10, 0.13 s | 0.02 s | 0.03, 0.06, 0.03 s; count 0 |
| Unwritten forks, none with the id | 0.13, 0.26, 0.09 s | 0.05 s | |
| One commit in each fork, 1 id | 2.25, 0.30, 0.28 s | 2.00 s | 0.05, 0.07, 0.03 s; count 10,000 |
| One commit in each fork, 1,000 ids | 0.87, 0.77, 0.71 s | 0.10 s | |

The slow run directly followed the 10,000 commits. Its cause was not examined.

`TestErasure_searchAndCountMatchTheModel` compares both answers with reads by id after random forks, merges, prunes, deletions and restores.
