# Chunked rows

## Problem

A pack was one row up to 256 KiB, which its actor kept in memory, and two replicated files above that.
Every compaction produced files too. With 200 clients, a push of 304 KiB took 37 ms of server CPU and one
of 240 KiB 13 ms. The design asks for objects in chunked rows. [extent-files.md](extent-files.md) had rejected
rows after measuring only 600 MB, and only the storage.

All figures are from three nodes on 3 vCPUs of a machine with a load average of 50 to 100 on 32 vCPUs.
Repeated runs differed by up to a third. CPU is the sum over all nodes and workers.

## How the bytes reach three databases

| Option | Outcome |
| --- | --- |
| Replicate a file, and move it into the database at a checkpoint | Not built. It pays the fixed cost of a file and the per-byte cost of rows |
| One log entry for each chunk | Not built. It would stream a push of any size, but a checkpoint would have to store the chunks of unfinished uploads. The measurements below end the gain of rows at 1 MiB, which one entry carries |
| Raise the inline limit | Rejected. Activating five packs of 300 KiB took 12 ms instead of 0.06, and they would stay in the worker's memory |
| The pack inside its effect | Built first. The worker held four copies, so a 1 MiB push exceeded a shared worker's request budget, and every replay had to strip the bytes |
| **The pack beside its effect, in the same log entry** | Chosen. The actor returns only the index, and the node adds the bytes that it already has |

So a pack of up to 1 MiB is in memory once, while it is pushed. After that it is a **row extent**. It has an extent id, so
plans, forks, cache peers and resumed clones needed no second path: the chunk cache fills its sparse file from a
replica's log or database instead of from a file. An actor keeps only the index.

The `chunks` table is created with a database's first row extent, so other databases did not change. That step also
raises the page size from 2 to 16 KiB, because SQLite writes each page with a system call. A checkpoint asks for one
row extent at a time, and never for one that a compaction has already retired.

## Rows against files

`bench pack-sizes --total 150 --clients 16 --pushes 3`, with `MaxRowPackBytes` set to 14 MiB and to 256 KiB. Each cell is
rows / files, for one pack. Checkpoint is the difference between the two runs, which removes the CPU of idle nodes.

| KiB | Push, ms | Checkpoint, ms | Fetch, ms | Clone, ms | Sum, ms | Fork and shallow clone, ms | Written by push and checkpoint, times the size |
| --: | --: | --: | --: | --: | --: | --: | --: |
| 304 | 7.6 / 19 | +3.9 | 2.3 / 1.2 | 2.3 / 0.9 | **16** / 21 | 7.3 / 6.3 | 8.8 / 3.6 |
| 1,000 | 17 / 29 | +9.4 | 4.6 / 2.7 | 5.0 / 1.9 | 36 / 33 | 10 / 6.4 | 6.7 / 3.5 |
| 2,000 | 52 / 44 | +25 | 8.3 / 4.0 | 10 / 3.0 | 96 / **51** | 14 / 10 | 6.6 / 3.3 |
| 4,000 | 132 / 113 | +77 | 31 / 7.4 | 8.9 / 6.3 | 249 / **127** | 17 / 11 | 11 / 3.2 |
| 12,000 | 513 / 174 | +13 | 358 / 20 | 49 / 19 | 933 / **214** | 43 / 29 | 5.9 / 3.1 |
| 65,536 | - / 769 | | - / 89 | - / 96 | | - / 109 | - / 3.0 |
| 614,400 | - / 6,221 | | - / 848 | - / 748 | | - / 454 | - / 3.7 |

From 4,000 KiB the rows runs include the compaction that moves them to files, partly in the fetch column. Rows were not
measured end to end above 16 MiB, the limit of a log entry. `BenchmarkCheckpoint_rowExtent` measures the part that they
add there, for one replica: 82 ms to write 64 MiB and 750 ms to write 600 MiB, and 72 and 570 ms to copy
the database at **every** later update of its tables.

A file costs about 15 ms before its first byte: a log entry for its stage, a spool, three streams and their syncs. Rows
cost more per byte, because each replica writes them twice. The curves cross near 1 MiB, where push and checkpoint
together take 26 ms as rows and 29 ms as a file, so that is the limit. The push alone still rises there from 17 to 29 ms,
since a file has no checkpoint to pay later. Rows write two to three times as many bytes at every size.

`BenchmarkActivation_packSizes`, five packs of 300 and of 1,000 KiB: 0.06 and 0.11 ms as rows, 0.8 and 0.3 ms as files,
12 and 27 ms inline.

## The lower limit

Wrong guess: packs up to 256 KiB were best left inline. With 200 clients and ten pushes of 240 KiB to each repository:

| | Push, ms | Checkpoint with idle CPU, ms | Fetch, ms | Fork and shallow clone, ms |
| --- | --: | --: | --: | --: |
| 0b2bdf3 | 13 | 4.0 | 5.3 | 10 |
| Inline | 16 | 8.5 | 8.3 | 21 |
| **Rows** | 8.8 | 5.3 | 1.7 | 7.8 |
| 304 KiB, 0b2bdf3 | 37 | 6.1 | 1.3 | 3.3 |
| 304 KiB, rows | 11 | 6.6 | 2.3 | 8.9 |

Inline packs filled the workers and started a compaction at every eighth push. The limit is now 64 KiB, the size of the
journal: a larger effect needs an update of the tables anyway. Lower limits were not measured.

## Small pushes beside row extents

Wrong guess: the admission of uploads would protect small pushes. Files had also been [paced](large-push-pacing.md), and
the log is not. Sessions at 200 operations a second ran beside 200 clients that pushed 1,000 KiB each, once, and twice for the last row:

| | Small push p50, ms | p99, ms | Large pushes a second |
| --- | --: | --: | --: |
| 0b2bdf3, files | 12 | 174 | 37 |
| Rows | 4,030, and 4 refused | 5,112 | 93 |
| An owner commits 4 MiB at a time | 885 | 1,278 | 111 |
| **2 MiB, with the pacer's pause, and a gateway sends 3 MiB at a time** | 27, 18 | 143, 199 | 66, 71 |

The owner's limit alone left up to 64 MiB from each gateway on the connections that small calls share. A push stops
counting after 250 ms at the owner and 500 ms at the gateway, so a stalled one does not hold up other repositories.

The tables above were measured before this pacing. With it and 50 to 200 clients, the push alone took 2.1 and 2.5 ms at 48 and
80 KiB, 6.3 and 10 ms at 240 and 304 KiB, and 35 and 28 ms at 1,000 and 1,104 KiB. So under such a backlog, where waiting pushes
spill to the gateway's temporary files, a file already wins slightly below the limit.

## Compaction

A merged pack of up to 3 MiB is a row extent, so that the compaction of 2 MiB of inline packs makes no file. By the table
that costs up to 45 ms more than a file, once for those 2 MiB. Because a checkpoint copies the database, rows are moved to
a file from 8 MiB. The first policy let a merge take in neighbouring row extents by the usual geometric rule, which turned a
session of 3.5 MB into a file. It now stops short of 3 MiB until the 8 MiB are reached.
With [appended pages](appended-pages.md), that threshold became 32 MiB.

## The fixed cost of a file

An index of up to 4 KiB is now inline, which saves a second file on each replica, and a shard's directory is synced into its
parent once instead of with every file. Exclusive workers are [kept and reused](worker-memory.md). These were not measured
separately: together they took a 304 KiB file from 37 ms with 200 clients to 19 to 21 ms with 16 to 32, which is not a like comparison.
A profile of 1,104 KiB pushes has no single large item left.
