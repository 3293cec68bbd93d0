# More repositories than fit in memory

## Problem

With uniform traffic over 15 times more sessions than the workers held, an operation cost 2,620 µs of
server CPU against 510 in the main job, and the push p99 was 430 ms. The target is at most twice the main
job's cost at 20 times, within its p99 limits.

The guess was that activation dominated. A profile of 6,000 sessions (2,375 µs) showed checkpoints ahead:

| Part | Share of a worker's CPU |
| --- | --- |
| Checkpoints: copy, SQLite, two syncs and a rename, for about two pushes each | 32% |
| Loading a database; opening SQLite was the largest part | 26% |
| Rebuilding the delta bases of a push | 12% |
| Garbage collection | 11% |

A log cycle holds about 230,000 pushes. Spread over 100,000 repositories, each push causes more than one
database write in the cluster.

**Method.** Unless marked quiet, figures come from a guest with a load average of 40 to 70, where identical
runs differ by 10%. The cluster was a scale model on 3 or 4 vCPUs: one worker a node and 8,000 sessions,
with the log and the node's caches reduced in proportion.

## Each change by itself

Each row is the final code with one change removed, in closed-loop runs of 14 s on the same sessions.

| Build | µs per operation | In the profile |
| --- | --- | --- |
| Final | 830, 814, 878 | |
| Without the journal: every checkpoint rewrites the file | 1,588 | |
| Without the node's [cache of recent pushes](worker-cpu.md) | 983 | 1.5 times the activations per operation |
| Nearly eager apply: a log of 1 MiB | 1,015 | 4 to 5 times the database writes per operation |
| One allocation for each pack instead of one for each actor | 861, 812 | Marking is 9 to 13% of a worker instead of 8 to 9% |
| Without the cache of decoded catalog rows | 770, 792; with all rows cached 845, 723 | Pebble lookups are 6 to 7% of a node instead of 1 to 3% |

The last two are within the noise of the totals, and were kept for their profiles.

## Writing: a journal after the last page

Cells are CPU µs to add two pushes to a database of 30 (`go test -bench Write ./internal/worker/repodb` has the
rows that remain). Disk figures include the kernel's work for each sync, which is large in this guest.

| Option | On tmpfs | On disk | Outcome |
| --- | --- | --- | --- |
| Copy, update with SQLite, sync, rename | 600 | 3,800 to 4,000 | Kept for when the journal is full |
| In place, SQLite's WAL | 1,100 | 3,600 to 7,400 | Rejected |
| In place, rollback journal (`DELETE`; `PERSIST`) | 470; 530 | 2,300 to 3,900; 2,200 to 4,300 | Rejected; readers would also need locks |
| The 90 KB image as a Pebble value, synced in batches of 100 | | 640, before SQLite's work | Rejected: it writes 280 KB for 5 KB of pushes, already with 3,000 images |
| **Append the encoded effects to the file, one `fdatasync`** | 29 | 390 to 450; 130 in a cluster | Chosen |

No mode of SQLite is cheap, because each pays for a connection and for several pages and syncs. So the node
appends checksummed frames after the last page, where SQLite ignores them. At 64 KiB, about 28 pushes, a worker
moves them into the tables. One file keeps the rename and the copy to a peer atomic, which a second file would not.

An append happens only if the file ends exactly at the seq that the catalog has made durable. Every other state,
such as a torn append or a file that is ahead after a crash, takes the old path, which rewrites the file. So the
journal has no recovery code.

One `syncfs` for a whole checkpoint cost 65 µs a file against 256 in a standalone experiment. It was rejected: it
took four times as long, it also flushes upload spools and the chunk cache, and part of the gain only moves to
kernel threads that the benchmark does not count.

Creating a database through SQLite costs 430 µs on tmpfs, and writing the empty template with a journal 46. With
802,000 new repositories, checkpoints had continued for minutes after the load. A checkpoint of more than 32
databases now takes the cheap way; a smaller one still fills the tables. That run was not repeated here.

## Reading: no connection

| Load of 30 packs | µs |
| --- | --- |
| Open, three queries, close | 217 to 250 |
| `sqlite3_deserialize` on one reused connection | 172 to 176 |
| **Decode the B-tree pages in Go** | 61 to 64 |
| The same packs, 29 of them in the journal | 77 to 81 |

Deserializing was a wrong guess: it parses the schema and prepares the statements again. Another driver would
not avoid that either, so none was tried; SQLite is now 2 to 6% of a worker's CPU. The page reader is about 400
lines. A test compares it with files that SQLite wrote, and the scrubber still runs `integrity_check`.

| Page size | File with 2 pushes | File with 32 | Load, µs | Update on tmpfs, µs |
| --- | --- | --- | --- | --- |
| 1 KiB | 9 KB | 83 KB | 72 to 78 | 660 |
| **2 KiB** | 14 KB | 96 KB | 61 to 64 | 600 |
| 4 KiB | 25 KB | 127 KB | 66 to 74 | 810 |

With every database dropped from the page cache once a second, the cluster read 29 KB from disk per operation
and used 955 µs, between runs of 851 and 945.

## The tail was the checkpoint's concurrency

The first quiet run at full scale met the throughput target, at 601 µs, and missed the p99: 166 ms for pushes
at 70% load. Seconds without a checkpoint had a p99 of 10 to 16 ms, the others 70 to 190. All three replicas of
a shard wrote about 1,000 databases at the same moment, 16 at a time.

| Scale model at about 55% load | Push p99, ms |
| --- | --- |
| 16 writes at a time | 205, 254 |
| One at a time, and one more for each second that the checkpoint has run | 82, 68, 56, 71 |
| Also one more thread in a worker while it updates tables | 37, 63 |

The growth lets a checkpoint that is behind, or a slow disk, still reach 16. With both changes, the quiet run
at full scale had a push p99 of 28 ms, at 609 µs.

## One busy repository

Its activation used to replay up to the whole log. A replica now starts a checkpoint once one repository has
32 MiB of effects there, counting 4 KiB more for each entry. That checkpoint runs in another worker than the actor.

Its requests hold about 60 effects each, so keeping the last 64 versions wrote every pack, although compaction
had retired most. With 16 versions, 32 MB take 87 ms instead of 290.

## Not done

- A cold push rebuilds the delta chain of each changed tree and file, 29% of a worker's CPU. Storing whole trees
  when the tables are updated was estimated to save 3% of all CPU.
- Activation loads every inline pack and asks the node for the effects in the log. Together that is about 10% of
  all CPU, which bounds the gain of loading packs on demand or of sending the effects with the call.
- Advertisements and empty fetches already came from the node's ref cache, so refs were not added to the catalog.
