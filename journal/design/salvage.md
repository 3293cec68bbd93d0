# Salvage: an ordinary backup from a stopped node

After a forced recovery, the disk of a lost node can have pushes that the cluster lacks, and it may not rejoin. A model-run test had recovered such pushes by
starting copies of the old disks as a cluster and running `backup create`. That needs a majority of every shard, and it changes the copies.

## Invariant

`gitfleet salvage` changes no file of the directory. Each repository that the node has is in the backup with every effect that the node stored,
or the command names it and exits with 1. A layer is stored only under the key of its own version, so later backups can reuse it.

It reads what checkpoints, collections, flattening, snapshots and repairs leave behind. `backup create`, `delete` and `restore` read what it writes.

## Options

| Option | Result |
|---|---|
| Start a node of one voter on a copy | It needs space for the copy, and its housekeeping expires, collects and unpins as soon as it leads |
| Write bundles directly | A second exporter, which would have to follow every change of the first |
| **Answer the calls of `backup create` from the files** | Chosen. `shard/salvage` reuses the catalog, `repodb`, the log's reader and the layer code. `storage/backup` replaces only the step that chooses a version |

## Decisions

- **The whole log is applied.** The stored commit index lags, so the last acknowledged push is usually beyond it. An entry that was never committed had an unknown
  outcome for its client, so including it is allowed. A deletion beyond the commit index is not trusted, because it would hide acknowledged pushes.
- **A layer is found by its effect id.** Each effect names its predecessor. So one walk handles a database that is behind, ahead, absent or of a dropped history,
  and a version that the catalog has already released. The node's own replay drops everything before a gap in the log, so salvage has its own list of entries.
- **Versions are tried newest first:** the database's if that is ahead, the catalog's, and then earlier ones. A follower can log a large push before it has the file.
- **One backup for each directory.** Merging several would have to rank two histories of one repository, which is what forced recovery no longer does.
- **Ancestors come from the store.** A salvage stores every pinned version, also for forks on other nodes, and reuses the intact layers and packs of all earlier backups.
  A cluster that has lost a fork does not back up the version that it inherited. The next later version then takes its place, with a warning. That can show
  the fork later refs and objects of its ancestor, but omitting the fork would lose its pushes. The fork's lineage is changed, so no key gets other content.
- **`delete --keep` does not count a salvage.** It has only the shards of one node, and must not replace a backup of the cluster.

## Limits

- If a pack is lost and no backup in the store has it, the later pushes of that repository are omitted, because their deltas may depend on it.
- A version that no record describes has the settings of the last record, or the defaults. [Later fixes](../bugs/salvage-inferred-versions.md) check its history and lineage.
