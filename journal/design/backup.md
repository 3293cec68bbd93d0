# Backup

## Problem

The only way to copy a cluster was one mirror clone for each repository. That is 15 TB for 10,000 forks of a 1.5 GB baseline, and it
loses the settings and the ancestry. A backup has to work for 40 million repositories that are being written.

## Decisions

The rejected options were judged from the code, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| What is copied | Layers, with their packs and indexes as stored. They are immutable, so a record and its layers are one moment, and a restriction means the same after a restore | Git bundles. Each fork would need a fetch, each restore a validation, and hidden history would have to be reconstructed |
| Who moves the data | The command line. A directory needs no shared mount, and nodes get no credentials and no job state | The nodes. That would scale beyond one machine's network, which is the limit of this design |
| How a version is kept while it is read | It is not. A failed attempt takes the current record and keeps the blocks that it has. The newest packs are read first | Pins: two log entries for each repository, and a killed backup would delay `gc --prune now` |
| How shared data is found | In the nearest stored versions of the same repository, because a pack exists in consecutive versions | A global index of hashes, which has billions of entries at 54 pushes a session |
| Unit in the store | Bundles of 16 MiB. A backup does not reuse one that is less than half used, or missing, so there is no repacking and no repair command | An object for each pack, most of which have 1 or 2 KB |
| Memory | A temporary Pebble database, which is linked anyway | A merge with the last backup in name order. A fork can sort before its baseline |
| Ids after a restore | New, with a mapping that the import keeps in the catalog until it is released | Ids derived from the backup. A second restore would reuse an id, and revive its tokens and cached layers |

A restore replays the needed versions of a repository as differences, into a record without a name. Its forks then pin those versions
directly, as forks of collected ancestors already do. A record that gets no name becomes an ordinary deleted ancestor.

## The S3 library

These are stripped programs that only link the calls. Initialization is from `GODEBUG=inittrace=1`, in one run on a busy machine.

| Program | Size | Initialization | Allocated |
|---|---|---|---|
| `net/http` alone | 5.9 MB | 1.3 ms | 40 KB |
| `aws-sdk-go-v2/service/s3`, without `config` | 8.3 MB | 1.7 ms | 197 KB |
| `minio-go/v7` | 7.9 MB | 3.2 ms | 470 KB |

Every worker pays for initialization, so the AWS SDK was chosen. Without its package `config` it has no code that asks a metadata address.
The backup commands grow the stripped binary from 33.3 to 36.1 MB, and the allocations at its start from 1.79 to 1.97 MB. `gitfleet --version`
uses 16 to 19 ms of CPU instead of 16 to 17, and its peak resident size, which includes shared pages of the binary, is 3 MB larger.

## Mistakes

- A pack's index has a random key, under which derived clones are cached with the ids of their extents. A restored copy in the same cluster
  would have been served from the original's files, also after their deletion. A restore now gives each index a new key.
- A fork can be backed up later than its parent, so the parent's current version can be older than one that a fork needs. Going back a
  version must remove a ref entry, which a deletion in an effect could not express: it hid the inherited ref.
- The use of a bundle was first the sum over its layers. Five versions of a baseline counted its pack five times, so a bundle that was 60% garbage
  was never replaced. Each layer now lists byte ranges, which are merged for each repository.
- A layer first listed all its blocks, about 20 KB for each version of a 1.5 GB pack. Lists are now cut into groups that versions share.
- The blocks of a failed attempt were first kept by the fork that had made it. Another fork of the same baseline then copied them again.
- The stored record was first a copy with some fields cleared. Two new fields with sequence numbers showed that it has to list what it keeps.

## Many versions of one baseline

`bench backup --scale 0.005 --forks-per-version 1 --pushes 1 --rate 1` has 10,000 forks, each made after another push to a small baseline. These are
single runs on 4 cores of a busy machine.

| Change | First backup | Size | One replica |
|---|---|---|---|
| One export at a time, groups of 32 parts | 180 s | 132 MB | 103 MB |
| Concurrent exports, groups of 16 parts | 58 s | 127 MB | 98 MB |

The smaller groups gained nothing measurable. In this case, where the versions outweigh the packs, a backup is 1.3 times a replica.
The owner still reads each version whole, and the backup costs the servers about 14 ms of CPU for each. A profile showed no single cause: a worker's
read of the database has 22%, and system calls have 46%.

## The behavior in release 0.5

### Restoring

```sh
gitfleet backup restore STORE                        # everything
gitfleet backup restore STORE team                   # a namespace
gitfleet backup restore STORE team --as team-old     # the same under another name
gitfleet backup restore STORE team/app --backup ID   # one repository, from an older backup
```

Without `--backup`, the newest backup is used. The cluster can be the original one or a new one, with any shard count and secret.
Each repository appears at once when all its data is replicated, and the cluster has looked for the object of each ref that it wrote.
If one is missing, as a bug of an earlier release could leave it, the repository is restored as it was backed up, and reported as a failure.
`verify` reports the same repositories. `delete --keep` does not count such a ref as damage.

**A restore never changes an existing repository.** If a name is taken, or if a repository's stored data is damaged, the command
restores the others, names that repository and the cause, and exits with 1. A repository counts as `already present` instead if it was
restored from the same version before, or if it is the original and has not been written since. A repository whose own or inherited data
the cluster has lost is a failure: purge it, and restore again.

If a shard is unavailable, the forks of its repositories fail too. After that or an interruption, run the same command again. It skips the finished repositories, and the remaining forks still share their
ancestors. If you do not repeat it, the cluster frees the unfinished data after 7 days. One restore must also end within that time.

A fork needs the layers of its ancestors. If you restore it without them, it shares the cluster's copies where those versions still exist
and all their packs can be read within 10 seconds. Otherwise the restore adds them as deleted ancestors, which have no name and are freed with their
last fork. Separate commands can each add such a copy, so restore the forks of one baseline with one command.
To replace repositories whose packs are damaged in the cluster, first delete all of them with `--purge`.

### Deleting backups

`delete --keep COUNT` deletes the backups before the newest `COUNT` complete ones, and `delete --backup ID` deletes one. Before `--keep`
deletes a backup, it verifies those that replace it, and does not count one that fails. Any backup can be
deleted without harming another. Both forms then remove the files that no remaining backup needs, including those of interrupted backups.
No data is removed if a listed manifest cannot be read, or if two listings disagree. Never delete files of a store yourself.
A new backup always sorts after the existing ones, even if the clock of an earlier command was ahead.

Data is stored in files of about 16 MiB, and one is removed only when no backup needs any of it. If a backup uses less than half of such a
file, the next backup copies that part again, so the newest backup needs about twice the size of its content at most.

`delete`, `create` and `create --full` each refuse to start while one of the other two is running. The lock of a killed command expires after 5 minutes.
A restore takes no lock, and fails if its backup is deleted meanwhile.

#### Removing a secret from backups

[`repo gc --prune now`](../../docs/garbage-collection.md#erasing-a-secret) does not reach backups, and restoring an earlier one brings the
secret back. Later backups do not restore it, except in forks that retain it, but their files can still contain its bytes. To remove those, run this
once the object search finds nothing:

```sh
gitfleet backup create STORE --full && gitfleet backup delete STORE --keep 1
```

In a bucket with versioning, also delete the noncurrent versions.

### Size and speed

These figures are one run of `go run ./bench backup`, with three nodes, the load and the command on four busy vCPUs of the
[usual machine](../../docs/performance.md), and a directory as the store. The cluster had 10,000 written forks of about 1,000 versions of a 1.5 GB baseline,
and one replica of it had 1,772 MB. It received 200 pushes a second during the first two backups, and refused none.
The times of the later backups exclude the reading of the previous one, which compares its checksums.

| Operation | Time | Added to the store |
|---|---|---|
| First backup | 50 s | 1,827 MB, or 1.03 times the replica |
| Second backup | 18 s | 17 MB |
| A backup without any change | 0.5 s | Only its manifest |
| `verify`, without its check of refs | 3 s | |
| Restore from 24 shards into a new cluster with 37 | 23 s | |

The command used at most 240 MB of memory. It keeps its list of layers in a temporary directory under `$TMPDIR`, which should be on a disk
if you have millions of repositories. A killed command leaves that directory, `gitfleet-backup-*`, behind. `verify` also keeps about 128 pack indexes under `$TMPDIR`.
All data passes through the command and one gateway, so their network limits the speed. The largest measured backup had 61,000 repositories.
