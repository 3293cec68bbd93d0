# Ten minutes of ref events

## Problem

A database kept the events of 10,000 writes, or 8 MiB of them. At 7,600 pushes/s that is 8 s. A feed consumer that restarted lost
its cursor. In a repository with a rewind, a push whose pack took longer than that to build always ended with an unknown outcome.

Ten minutes at that rate are 4.6 million updates and about 500 MB. Three things assumed that events are small:

- Each checkpoint ran SQLite's `integrity_check` on the whole database, and summed the sizes of all events.
- A collection loads the old id of every update since its mark, and a new owner reads 10,000 effects to recognize resent pushes.
- Events count against no quota.

## Design

The old bounds stay, with their stored form. Events before them are no longer deleted while the newest event is less than ten minutes
younger. Only two readers ask for these **surplus events**: a feed, which reads a page at a time, and the search for the original of a push
after its stamp. Every other reader sees what it saw before, and so does a replica of an earlier release.

**Invariant:** the stored events are consecutive, and deleting surplus ones is always safe, because "expired" is a valid answer to both readers.
A rewind after a forced recovery already refuses a database whose bounds have moved. The scrub and a repair verify surplus events too.

A checkpoint of a database with surplus events omits table `events` from `integrity_check`. That guard exists because SQLite follows links
that no checksum covers: deleting a damaged event can free a page of a pack. So the other tables are checked again after the
update, before it commits. A test redirects such a link, and loses a pack without the second check.
If the other tables are the larger part and few events are surplus, the whole database is [checked once instead](../bugs/pruning-memory.md#the-checkpoints-of-those-updates-took-minutes).

A database keeps surplus events up to twice the repository's size, and at most 1 GiB. A push that stores a commit adds less to the events than
to that size, so only ref changes without objects, or over 15,000 pushes/s, get less than ten minutes.

| Option | Verdict |
| --- | --- |
| Raise the old bounds | Not built. A collection would need 150 MB for the ids, and a failover would read 330 MB inside the write queue |
| Files of events beside the database | Not built. Deletion, repair, snapshots and forced recovery would each need a case for them |
| Verify the whole database less often | Not built. It needs stored state, and lets a checkpoint build on damage |

## Measurements

`BenchmarkCheckpoint_surplusEvents` stores 5 s of 7,680 pushes/s at a time. On a machine with a load average of 60, one run:

| Checkpoint | 30 | 60 | 120 | 180 | 240 |
| --- | --: | --: | --: | --: | --: |
| Database, MB | 106 | 210 | 419 | 419 | 419 |
| Duration, ms | 238 | 178 | 324 | 234 | 341 |

The mean of all 240 is 322 ms, with the copies of the file. It was expected that SQLite's moves of pages would fragment the page map, which
every reader loads. Opening the database took at most 0.8 ms.

## What remains

- The search after a stamp ran inside the write queue, and [now precedes it](../bugs/old-stamp-stalls-repository.md).
- A repository that becomes idle keeps its surplus events until the checkpoint of a later write.
