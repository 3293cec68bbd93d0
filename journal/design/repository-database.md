# Repository databases

## Problem

Each written repository has one SQLite file on each replica. A checkpoint must make it durable
before the log is truncated, an activation must read it in about 200 µs, a fork needs any pinned
version of it, and a peer must be able to copy it at any time.

All timings here come from a 32-vCPU virtual machine that other work kept at a load average of 30
to 170. They are upper bounds.

## Replace the file instead of modifying it

| Option | Syncs | Consequence |
| --- | --- | --- |
| WAL, opened and closed per checkpoint | 4 | Measured earlier at 1.4 ms of CPU. Two more files, and readers need locks. |
| Rollback journal | 4 | The commit is the journal's unlink, so the directory needs a sync too. A copy for a peer must first roll back a hot journal. Not built. |
| **Copy, apply without a journal, sync, rename** | 2 | Chosen. Pages are immutable: readers take no locks, and nothing needs recovery. |

The cost is one copy of the file per checkpoint. Compaction keeps the inline packs of a repository
near 2 MB, and a session's file is about 100 KB. In a profile of 3,000 sessions under uniform traffic,
the copy was 0.41 s of the 1.39 s that checkpoints took. A parent with thousands of pins at different
versions has a larger file and paid in proportion, so a checkpoint now [appends to a large file](appended-pages.md).

Lazy application is what makes this affordable: a repository is written once per log cycle, not once
per push. Traffic that touches each repository only once per cycle paid a full copy on three
replicas per push. [cold-repositories.md](cold-repositories.md) adds a journal for that case, and
measures the journal modes, page sizes and stored images.

## Versions

Rows carry `added_seq` and `retired_seq`. The database serves pinned versions and the last 16. The
first plan was to keep everything since the previous checkpoint, for requests routed before it. That
would have written every push of a busy repository, although compaction has already replaced most,
and kept them for ever once the repository became idle. With a fixed window, the effects between two
kept versions are merged in memory and never reach the file. A request for an older version is
retried with the current one.

## Damage

SQLite has no checksums. Each record has a CRC-32C seeded with the repository id, each version
stores its row count, and reads compare each key with its record. The key check matters because a
checkpoint would fail to retire a row whose key is damaged, and the count would still agree. A test
flips one bit in every non-zero byte of a file: each read returns the right layer or `corrupt`.

A database that was damaged on every replica used to fail its shard's checkpoints and snapshots for
ever. Now a replica continues without it, but only after every other replica has reported its own copy
as damaged: an unreachable one may have an older intact copy that still needs the log. The logged
effects are appended to the damaged file, so nothing more is discarded.

## Activation

| Repository | Time (`go test -bench Activation ./internal/worker/actor`) |
| --- | --- |
| Untouched fork, parent's layer in memory | 4 µs |
| 30 pushes, from the database | 246 to 274 µs, of which opening and closing SQLite was 45%; 48 to 57 µs without a connection |
| 100,030 pushes, from the database | 1.2 to 2.1 ms, with a connection |

Under load, activation was far slower than in that benchmark. A full worker left 12 MB of its cgroup
for the page cache, so files were read from disk although the machine had free memory. The node now
calls `fadvise(WILLNEED)` first, which charges the pages to the node. Together with the smaller heap
and SQLite cache in the same commit, `repodb.Load` fell from 38% to 21% of a worker's CPU. The
changes were not measured separately.

Effects that no checkpoint has reached are replayed from the log. An early checkpoint bounds
that to about 32 MiB for one repository.
