# Checkpoints that append pages

## Problem

A checkpoint copied a repository's whole database ([repository-database.md](repository-database.md)). Two workloads make
that file large. A session that forks after each push pins every row extent, and one that creates and deletes many refs
keeps the events of 10,000 writes, whatever their size. Disk writes then grew with the square of the session's length.

## Options

| Option | Verdict |
| --- | --- |
| Change the file in place, with a rollback journal or a WAL | Not built. Readers, snapshots and the scrub would need locks, and a crash would need recovery |
| Move pinned packs to files | Not built. It helps one workload, writes each pack once more, and makes a file for each push |
| Seal a large database and start another | Not built. Every query, the pruning and the snapshot would have to span several files |
| Append the changed pages and a page map, through a SQLite VFS | Chosen. Pages stay immutable, and a repository stays one file |

A database of up to 512 KiB is still copied. A file is also copied when it is twice the size of its database. The `sqlite3`
shell does not know the page map, so it shows the state of the last copy. Events are now limited to 8 MiB as well as by count.

## Measurements

`bench storage-growth` on three nodes. The figures are MB, summed over the nodes. The machine was busy, and each row is one run.

| Fork after each of 480 pushes of 880 KiB | Written in each quarter | Databases | Pack files |
| --- | --- | --- | --- |
| 0b2bdf3, before row extents | 642, 686, 1,076, 1,120 | | 3,464 |
| 679e562 | 1,936, 3,565, 4,838, 6,186 | 1,350 | 2,463 |
| Appended pages | 1,242, 1,701, 1,536, 1,612 | | |
| Also: rows move to a file at 32 MiB instead of 8, so that file is never merged again | 1,250, 1,273, 1,273, 1,272 | | |
| Also: the log writes no zeros ahead of a large batch | 1,119, 1,121, 1,119, 1,116 | 1,292 | 1,234 |

The rate is now constant, and equals the last quarter of 0b2bdf3. The total is 27% above that version's, because a row
extent is written to the log and to the database. The database is no smaller: it still has each pinned pack.

| 1,200 pushes that create and delete refs | Written in each quarter | Databases |
| --- | --- | --- |
| 0b2bdf3 | 417, 663, 896, 1,163 | 191 |
| 679e562 | 418, 664, 896, 1,124 | 191 |
| Now, two runs | 281, 367, 401, 367; 237, 442, 248, 454 | 32 to 44 |

A wrong guess: a checkpoint was expected to write little more than its new rows. SQLite rewrites a whole row to retire it,
so a pinned pack is written to the database twice.

## Files for the packs that forks pin

The session pushes 433 MB, which is 1,298 MB on three replicas. This table attributes the writes. The totals are measured, and the
parts are computed from the stored sizes and from the number of copies that each step makes.

| Written, MB | Rows | Files |
| --- | --: | --: |
| The log | 1,298 | 27 |
| Database pages | 1,292 | 27 |
| The owner's cache, from which a compaction reads rows | 411 | 9 |
| The gateway's spool | | 424 |
| A file for each push | | 1,271 |
| Merged files | 1,234 | 1,231 |
| The rest: page maps, catalog, indexes, file system metadata | 240 | 282 |
| Total (0b2bdf3: 3,524) | 4,475 | 3,271 |

| Option | Verdict |
| --- | --- |
| Do not merge pinned rows | Not built. It writes least, but every lookup and every fork's layer would grow with the number of pushes |
| Lower the limit of row extents for everyone | Not built. A short session would lose what [rows gain](chunked-rows.md) |
| Store a pack above 256 KiB as a file once its repository has two pins and 8 MiB | Chosen. It uses the path of larger packs, and costs such a push one more read of the record |

The quarters are now 833, 817, 812 and 809 MB. Sixteen files used to start a merge, whose result of 14 MB would have been merged again.
Files below 1 MiB now wait like rows until they fill a sealed pack. Pinned packs of up to 256 KiB still stay in the database and are written three times.

## The behavior in release 0.5

### Storage

| Data | Where | Written |
|---|---|---|
| Effects and catalog commands | `log/`: one Raft log for all shards | Before the acknowledgment |
| Larger packs and their indexes | `blobs/`: files with a checksum for each 4 KiB | Before the acknowledgment |
| Refs, events, and packs of up to 1 MiB (merged: 3 MiB) in rows of 64 KiB | `repos/`: one SQLite database for each repository | At a checkpoint |
| Catalog | `catalog/`: one Pebble database | At a checkpoint |
| Chunks of extents, derived packs, popular responses | `cache/`, bounded and disposable | On demand |

A checkpoint also starts when one repository has 32 MiB in the log. A repository purged before its
first checkpoint never reaches a file.

A database file is SQLite's pages followed by a **journal** of new effects. At 256 KiB, a worker moves those into the tables.
It does that in a copy of a database of up to 512 KiB, and renames the copy. To a larger file it appends the changed pages and
a map of all pages, and it copies the file only when half of it is unused. Stored pages never change, so actors read them
without locks. The `sqlite3` shell sees neither the journal nor appended pages, and must not write.
