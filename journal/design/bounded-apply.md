# Work that grew with a shard, a parent's pins or a history

## Problem

After 12,000 rounds of "push a commit, fork", the expiry of the forks made a push to another repository of the shard wait
105 s: each `Unpin` read every pin and extent of the parent inside Raft apply. A 265 KB push beside 5,000 large packs took 216
to 502 ms of CPU instead of 40, because each new extent made every replica list them all.

Tests count rows and pages, at 120,000 pins and 50,000 extents in the catalog and 30,000 pins in a database. Times are from three nodes on
3 vCPUs of a machine with a load average of 50 to 100 on 32 vCPUs.

## Audit

| Step | Grew with | Now |
| --- | --- | --- |
| `Unpin`, and a `Commit` that retires extents | The parent's pins and extents | Seeks in an index of retired extents |
| `Delete`, `Expire`, `AbortFork` | The repository's pins and extents | 256 extents a command; `Collect` continues |
| Every scan of a queue or of names | The rows deleted since the last checkpoint | Runs of deleted rows are remembered and skipped |
| The pin of a fork | The parent's extents, listed for prefetching | The oldest 32 |
| The start of a checkpoint | Pins, read with the catalog locked | Read in pages, and only when tables are updated |
| Extent replication, and the check before a membership change | The shard's extents and files | Events. A paged scan runs at start and every 5 minutes |
| Writing a pinned version | All earlier versions of the ref, so a checkpoint was quadratic | One seek |
| Retiring packs in a database | All pack rows, for each compaction | Back to the oldest retired row |
| Reading a version | All rows of all pinned versions | 124 pages at 3,000 pins and 164 at 30,000 |
| A database whose pins are gone | Never shrank without a push | Rewritten at the next checkpoint |
| The scrub's next database | Released repositories | One row |
| Attempts, stages, pin reconciliation, listings, namespace deletion, collection | Already bounded or paged | Unchanged |

What still grows:

- An update of a database's tables copies the file, about 1 ms of CPU for each MB, and a pinned version takes a few KB. That is
  once for each checkpoint or 4 MiB of effects, outside Raft apply. Updating in place would give up
  [lock-free readers](repository-database.md).
- The first scan over rows that were deleted since the last checkpoint steps over each once, and Pebble steps over its own
  tombstones until it compacts them.
- A push does a few passes over the list of its repository's packs, which gains one entry for each 32 MB or more.
- A snapshot copies the shard. After a forced recovery, a fork that lost its parent's record reads all its own pins.

## Finding the extents that a pin kept

An extent is visible from `AddedSeq` to `RetiredSeq`, so the question is which intervals contain no other pin.

| Option | Outcome |
| --- | --- |
| The leader scans in the background and proposes the result | Not built. Apply is bounded, but each expiring fork still costs a scan of the parent |
| File each extent under its newest pin, and move it when that goes | Not built. Removing pins newest first moves every extent every time |
| **An index by `RetiredSeq`, then newest `AddedSeq` first** | Chosen. Only extents retired between the removed pin and the next can become garbage, and the first one of a `RetiredSeq` that another pin sees ends that group |

A deletion counts as retiring every extent. From expiry to purge a fork now reads 12 to 15 stored rows, at 1,200 forks and at
120,000, in any order.

Replicas of 0b2bdf3 have no such index and must drop the same extents. So a shard sweeps as before until its first command of
cluster version 2, which starts a batched sweep that builds the index. Later entries of version 1 follow the new rules.

The index alone would have stayed quadratic: each seek for the next pin or expiry stepped over the tombstones of all earlier
ones. The row counts showed one more such run, 5,881 rows in one command, because the sweep of a deleted parent rewrote index rows that had not changed.

## Results

`bench pinned-versions`, 12,000 forks. CPU is for each fork and includes a neighbour that pushes every 20 ms.

| | Push and fork, first and last quarter | First use of an old fork | Expiry of all | Neighbour's slowest push during it |
| --- | --- | --- | --- | --- |
| Bounded commands | 9.6 and 13 ms | 27 ms | 1.4 s, 0.24 ms | 162 ms |
| And bounded reads, and pacing | 11 and 13 ms | 10 ms | 4.6 s, 0.69 ms | 72 ms |

Wrong guess: bounded commands would be enough. Every shard released its forks at once, and 12,000 cheap entries queued ahead
of the neighbour. A node now expires 5,000 rows or collects 1,250 repositories a second, and a shard has 64 unpins in flight.

With every pack above 256 KiB made a file for the experiment, a push of 272 KiB took 19.6 ms of CPU in an empty shard and
21.5 ms beside 5,100 of them (100 pushes each). As chunk rows it touches no file.
