# An independent check of the fixes to recovery and backup

A model-run tester who had written none of them ran real nodes on a busy machine, and compared each repository by `git clone --mirror` and `git fsck`. Each scenario ran once.

## What broke

- [Concurrent `recreate-shard` commands split the cluster](../bugs/concurrent-recreations-split-cluster.md). Fixed.
- [A restore by root broke the scheduled `backup delete`](../bugs/root-restore-blocks-timer.md). Fixed.
- The copies of a real, interrupted catch-up are [not set aside](../design/set-aside-databases.md#not-covered). Open.
- Step 7 of `force-recover` could be read as meaning the lost nodes. Reworded.

## What held

| Scenario | Detail |
|---|---|
| Backups of releases 0.3, 0.4 and 0.5 | Random forks, restricted forks, nested tags, merges, prunes and deleted ancestors. Restore, prune, repeat ("already present"), restore one fork alone and prune it, upgrade, add a backup, `delete --keep 1`, salvage |
| `force-recover` with databases ahead of the log | An assembled disk. Steps 1, 2 and 4 to 7, also with two concurrent commands and a kill while the links were being made. A repetition lists the same repositories |
| Recreating shards | Three lost nodes of four, with concurrent commands through three nodes, and then a restore |
| A return to the old disks | The abandoned survivor and a replacement restarted, and banned no disk in use |
| The removal of unlisted files | 14 rounds of kills, some during the catch-up or with an emptied disk, and a drain, beside pushes and purges. A salvage of each of three disks had every acknowledged tip of 126 repositories |

## The rewritten tests

The seven adapted reproductions pass, and are as strict as their originals. One of them passes by a refusal, and another covers the restore that must succeed.
The tests of the advance had pushed to a fork that survives the recovery, and their replacement now writes to it too.
The model's restores now report broken refs, because its packs have no objects; they still compare every layer.
The test of bans during an upgrade no longer waits for a rise. That is right: the lost members prevent it until they are removed.

## Not tried

Power losses beside the removal of unlisted files, load balancers and proxies, and the rebuilt rows of tokens.
