# A database that is ahead of its log is set aside

## Problem

A snapshot on a low disk, or a repair, gives a replica a peer's newest database without the log entries behind it. If a
forced recovery ends the log there, that file is the only copy of acknowledged writes, and the catalog has no record of them.
Release 0.5 [advanced the record](../bugs/database-ahead-of-log.md#the-catalog-advances-to-the-database) to the file. An
independent test then showed [four wrong answers](../bugs/advance-of-force-recover.md), because the skipped entries had also changed pins, lineage, settings and records.

## Invariants

1. A catalog record changes only by entries of its own log.
2. Before a replica takes anything from a new epoch, it has linked each database that is ahead of the log, and the packs of its later versions, into `set-aside`. No node removes that directory.

What discards such a file otherwise: a checkpoint's rewind, the scan's repair, a purge, the retirement of unpublished packs,
a snapshot, and the removal of unlisted files. All follow the first entry of the epoch or a snapshot, so `Replica.Apply` and
`FetchSnapshot` are the only two triggers. One repair did not: in a shard with an earlier recovery, the scan deleted a file
whose effects all seemed to be in the log. It now waits until the replica has caught up.

## Options

| Option | Verdict |
| --- | --- |
| Advance, with the lineage stored in each version | It fixes two of the four bugs. Pins, idempotency records and feeds stay wrong |
| Only delete the advance, and salvage before `force-recover` | A design review ran this, and it works. But the operator cannot know beforehand that it is needed, and the command would destroy packs |
| Copy the files | A low disk is what causes the state, so there may be no space |
| Move the files | Forks still read the older pinned versions in them |
| **Hard links, with the header and size in a manifest** | Chosen. A write only appends to a database and changes its header, which snapshots already rely on. So no write path has to know of the links |
| Delay checkpoints, repairs and retirements until a background task has finished | Five gates instead of two triggers, and a purge can remove the record meanwhile |

The file `epochs/SHARD-EPOCH` is needed because a restart replays the epoch's entry, when databases can be ahead of it in the new history.

A salvage continues the live record with the dropped versions if that has had no write since. Otherwise the backup
would have two histories of one id, so the dropped one gets an id derived from its last effect.

## Costs

- A repository whose recovered version is pruned is unreadable until it is restored, under a new id.
- The first entry of an epoch reads the trailer of each database of the shard before it is applied. This was not timed at scale.
  If the links cannot be made, the node exits, like after a failed write of its catalog.
- `force-recover` reads every catalog once more, to list forks. It refuses survivors of release 0.5.
- A secret in such a copy stays until the operator removes the directory, so the object search asks the survivors of recoveries for their lists.

## Not covered

A replica that has no catalog yet sets aside only the databases that its first snapshot names. The copies of an unfinished
snapshot in `repos/incoming-SHARD` were [added later](../bugs/unfinished-snapshot-dropped.md).
