# The restore window

## Problem

A deletion or an expiry was final, and the token that a sandbox needed could delete.

## Decision

A deleted repository first enters the phase `Restorable`. It loses its name and labels and keeps everything else, including its pin on its
parent. The existing expiry table ends the window. A restore is therefore one entry in one shard, and forks need not know about it.

| Other option, not built | Why not |
| --- | --- |
| A hidden fork as the copy | A new id, no feed, and three more entries for each deletion |
| The phase `Deleted` with a pin of its own | Deletion retires every extent, so a restore would have to reverse that in bounded steps |

The leader writes the window into the command, so replicas with different flags agree.

## Disk pressure

The first plan let the leader watch its own disk. That would never act, because a node with a full disk gives up its leaderships. Each
replica now asks its leader below 2 GiB, which is twice the space at which pushes are refused. The largest repositories go first, since
that frees the most for the fewest. Files are removed some time after their entry, so the window of a whole shard usually ends.

## Cost

A repository that is deleted before its first checkpoint now gets a database. `bench session` with 500 sessions at 700 operations/s,
3 nodes on 2 cores and `--checkpoint-bytes=8MiB`, alternately, on a machine with a load average of 45 to 65:

| Window | Server CPU per operation, in µs |
| --- | --- |
| 1h | 1,506, 1,481, 1,431 |
| 0s | 1,319, 1,431, 1,450 |

The medians differ by 3.5% and the ranges overlap, so this does not resolve the cost. The runs were too short for a window to end.

Two clusters that run the fleet scenario at the same time on the same CPUs resolve 1%. With the defaults, four runs took 1,364, 1,188, 1,255 and
1,132 µs for an operation. Without the window and the audit log they took 1,374, 1,185, 1,257 and 1,139. No window ended in these runs either,
so they omit one log entry for each session of 198 operations, and only the second cluster paid for the collection.
