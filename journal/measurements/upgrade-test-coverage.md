# What the upgrade tests cover

Each gate below was removed, one at a time, and a test then failed.

| Test | Gates |
| --- | --- |
| `TestUpgrade_version4FormatsWaitForTheLastReleasedNode` | Keys `FB` and `SP`, row `X`, tables `y` and `z`, the negative rows of `events`, the landed commit, the record of a commit, collected gaps, keys `EC`, `TK` and `C`, command keys `tk`, `m`, `ps`, `sp` and `uw`, the gateway's check of `if_unwritten`, the revocations of a backup, key `r` of a collection and so `RI`, key `c` of a commit, the restore time, the cluster hash of a namespace token, the search for the ancestors of key `CS`, the row of a landing |
| `TestUpgrade_attemptResultsAreDroppedOnlyAfterTheRise` | The dropped results of row `a` |
| `TestUpgrade_backupOfVersion4IsRestoredBeforeTheRise` | Keys `RI` and `SP` of a restored repository |
| `TestUpgrade_forcedRecoveryWritesVersion4FormatsOnlyAfterTheRise` | Command `hl`, key `rq` |
| `TestUpgrade_forkKeepsTheCommitThatItsPurgedParentNamedAgain` | Method 158 |
| `TestUpgrade_ownerWritesVersion3FormatsOnlyAfterItsLastReleasedFollower` | Key `B` |
| `TestApply_changesOfClusterVersion4DoNotAffectVersion3`, which runs no released binary | Tables `g`, `h` and `J`, the epoch of a feed event, the lineage of a restored pin, reviews, a commit with a used key |
| The tests of `shard/owner/version3_test.go`, which run none either | Command keys `fd`, `qc`, `T`, `S` and `ps`, the counts of a collection, the cursor of a feed delivery, the gaps of a restored repository, a push's check of its ancestors' epochs |
| `TestListNewEpochCommits_needsClusterVersion4` | Key `ec` of the placement map |
| `TestDemotion_sendsLivenessQueriesFromClusterVersion4` | The Raft messages that ask whether a voter is heard |

The first test also finds tables `D` and `L` and key `SR` only after the rise. Table `L` and the id of an advertisement are stored only with key `ps`, and table `G`
only after a row of `D` (`TestApply_writesTableGOnlyAfterAFeedDelivery`).

`CopySources` needs no gate, because its commands exist at version 3. The test of a version 4 backup restores such a fork beside 5c1499f. It did not fail without the gate of a restored repository's gaps, which only `version3_test.go` covers.
Key `F` of a backup's checkpoint has no gate and no upgrade test: only `backup create --full` reads it, to choose what it resumes.

Methods 43 and 163 have no gate of their own. Their tests failed when the handler of 43 did nothing, and when an error of 163 was fatal.

These changes failed no test:

| Change | Reason |
| --- | --- |
| The deferred-append marker is sent at version 2 | Followers of 679e562 still stored every entry. `TestDeferral_needsABusyLeaderAndClusterVersion3` checks the gate. A planted panic showed that the upgrade test sends the marker to 5c1499f |
| Method 145 has the number 140 | Probably because method 143 carries the request between nodes. Two tests assert the nodes that a mixed cluster reports |

The limit of idempotency records needs 16 MiB of them, so the upgrade test checks only their rows.

No scenario asserts the effect of tables `D`, `G` and `L`, keys `ec`, `T` and `S`, or the negative rows of `events` on upgraded data. Only their gates are tested.

## Cluster version 5

These tests run the released binaries. Their gates were read, but not removed one at a time.

| Subject | Before the rise | On the data of a release |
| --- | --- | --- |
| LFS | `sendVersion5Requests` | Pointers of each release get their objects, which survive a prune and stay hidden from forks |
| Feed partitions and cursors | `sendVersion5Requests` | A cursor of 5c1499f or 06eae7c continues, and their rows are partitioned |
| Token fields, `max_forks` | `TestBackup_ofVersion5IsRestoredBeforeTheRise`, key `MF` | An old token of a fork has no limit, and revoking an old namespace token reaches the new tokens that it minted |
| Usage counters, deletion jobs | Tables `U` and `W`, key `LI` | The counters match the listing, also after a restore, and return to 0. One job deletes 1,001 repositories of 06eae7c |
| Review parameters, prewarming, single labels, maintenance | `sendVersion5Requests` | A range of commits, a diff of one path and a `Range` on forks of each release |
| Backups with LFS or `landing=rebase` | [A bug](../bugs/lfs-backup-through-release.md), now fixed | |

No test of the project covers batch packs, bases or five voters in a mixed cluster, or `--feed-retention` on old rows. A separate recorder took five nodes
from 06eae7c through a partial upgrade, kills, an emptied disk, repairs, a rollback of all nodes and the rise. It ran twice, with 7,765 and 14,777 operations.
Both feeds had every acknowledged push once and in order, the usage matched the listing, and shard 0 then survived the loss of two nodes.
In the second run an upgraded owner wrote 41 batch packs at version 4, and 06eae7c took over that repository.
