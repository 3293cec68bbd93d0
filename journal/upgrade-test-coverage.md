# What the upgrade tests cover

Each gate below was removed, one at a time, and a test then failed.

| Test | Gates |
| --- | --- |
| `TestUpgrade_version4FormatsWaitForTheLastReleasedNode` | Keys `FB` and `SP`, row `X`, tables `y` and `z`, the landed commit, the record of a commit, collected gaps, keys `EC`, `TK` and `C`, command keys `tk`, `m`, `ps`, `sp` and `uw`, the gateway's check of `if_unwritten`, the revocations of a backup |
| `TestUpgrade_forcedRecoveryWritesVersion4FormatsOnlyAfterTheRise` | Command `hl`, key `rq` |
| `TestUpgrade_forkKeepsTheCommitThatItsPurgedParentNamedAgain` | Method 158 |
| `TestUpgrade_ownerWritesVersion3FormatsOnlyAfterItsLastReleasedFollower` | Key `B` |
| `TestApply_changesOfClusterVersion4DoNotAffectVersion3`, which runs no released binary | Tables `g`, `h` and `J`, the epoch of a feed event, the lineage of a restored pin, reviews, a commit with a used key |

Methods 43 and 163 have no gate of their own. Their tests failed when the handler of 43 did nothing, and when an error of 163 was fatal.

These changes failed no test:

| Change | Reason |
| --- | --- |
| The deferred-append marker is sent at version 2 | Followers of 679e562 still stored every entry. `TestDeferral_needsABusyLeaderAndClusterVersion3` checks the gate. A planted panic showed that the upgrade test sends the marker to 5c1499f |
| A push confirms its ancestors' epochs at version 3 | It stores nothing, and no scenario pushes to a fork whose recovered ancestor has a released owner |
| Method 145 has the number 140 | Probably because method 143 carries the request between nodes. Two tests assert the nodes that a mixed cluster reports |
| At version 3, the removal of a fork's update pins does not count towards the next review | No test has enough pins on a deleted ancestor |

The limit of idempotency records needs 16 MiB of them, so the upgrade test checks only their rows.

No scenario asserts the effect of tables `D`, `G` and `L`, keys `ec`, `T` and `S`, or the negative rows of `events` on upgraded data.
