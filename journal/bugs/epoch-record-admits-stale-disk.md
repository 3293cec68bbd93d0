# Stopping a dropped history with the map's epoch record: undone

Superseded by [banned disks](../design/banned-disks.md).

The aim was that [returning nodes](returning-majority.md) learn of a forced recovery from any node, not only from a survivor.
A separate independent model-run test broke each of three versions on running clusters. No release had any of them.

| Commit | Design | What failed |
| --- | --- | --- |
| 33ea098 | The record has a commit and its voters, and counts as a survivor's report | **Lost pushes.** Those voters replaced the nodes whose reports a starting replica needs, so the survivor's old disk admitted itself. The record of a history that was lost later also stopped healthy shards, and `force-recover` refused them |
| d0186ab | A replica ignores a record that names it | **Lost pushes** with the old disk of another node, and with a record that a tombstone passed on. A later recovery could also choose an epoch below the record, which stopped its new replicas |
| 20b8583 | The record has only a term, and only refuses votes | No loss. But the record of a lost history still stopped healthy shards. After a forced removal `force-recover` refused them, and after a move of the shards no command repaired them |

The old bug needs an operator who starts two dropped disks, against the instructions, while no survivor is reachable.
The last version could leave intact shards unusable for good after the documented fallback to older disks. So it was removed, with its unit tests.
The record now only gives `recreate-shard` a lower bound for its epoch.

Two ways of spreading the record went with it:

- A starting node asked 16 members for their maps. Those connections made `TestSlowSeedsServeBoundedHandshakes` exceed 20,000 descriptors on a loaded machine.
- The placement leader fetched the later map of a node that reported to it, even that of a lost history, and then froze on it.

The cached map of a lost history still spreads at a restart. [Replacing it](map-of-lost-recovery.md) was the fourth failed fix: it also **lost pushes**, and was undone.

A further attempt has to tell a lost history from one whose holders are down. Only the operator knows that, so a recovery would have to withdraw the record explicitly.
