# An independent check of batched checkpoints and paced repairs

A model-run tester who wrote none of these changes tried to lose data with them, on five cores of a busy machine. It found no new bug in the product, and three weakened mutations.

## Recorded histories

A checker compared clients' requests and responses with each promise. Each cell has the number of operations in one run.

| Faults | dbca52054, seeds from 7101 | 624b97039, seeds from 8302 |
| --- | --- | --- |
| Power losses, failing and frozen disks, certificates | 21,063 | 22,059 |
| An upgrade from f6cda109, with kills, isolation and power losses | 33,511 | 38,810 |
| Clock steps | 39,282 | 35,794 |
| Forced recoveries | 13,093 | 19,325 |
| Outages with torn writes | 5,024 | 7,957 |

Two more runs had kills, pauses, isolation, and empty and old disks: 50,753 operations on dbca52054 and 52,849 on 5f7673102.
The recoveries and the torn outages had no violation. The others had these:

- A push that a proxy resends without `X-Forwarded-For` is applied again or after its rejection, or its copy is reported as rejected.
- The loser of identical updates with one token, or a deliberate repetition behind a proxy, gets an unknown outcome.
- `gitfleet proxy` answers 504 if its repetition of an interrupted write is rejected.
- In an upgrade, large events lack their updates before the rise to version 6. Audit records were out of order until 24 s after the rise; the documented bound is 30 s.
- Once, a commit with an idempotency key got 504 from a node, because its token was revoked before the gateway had read its result. That answer is true.

All but the last were known. An older version of the checker reported about 1,700 more in the run on dbca52054. It predates three changes: a namespace's purge ends restore windows,
a prune removes unreferenced LFS objects, and a key can be reused in another repository. The current version reports none of them in the same record.

## Directed faults

The first four rows had three nodes on ext4 images, 1,600 or 4,000 repositories, and about 300 pushes a second, with purges and reads. Each ended with a fetch of every repository.

| Attempt | Result |
| --- | --- |
| 9 power losses of all nodes and 4 failing disks, each while a node had 7 to 16 databases open. In 6 of the 13, a peer was repairing truncated databases (691 in all) | Nothing was lost, and no other database needed a repair. One node alone had everything |
| An empty disk, and a power loss as soon as the cluster reported three copies. Later a catch-up from the log | The copy alone had everything. The leaderships returned within 5 s, under load |
| Frozen disks with an `RLIMIT_NOFILE` of 512 | No shortage. The most open databases that were seen: 49 |
| The log beside those checkpoints, with `--checkpoint-bytes=8MiB` | At most 12.4 MB in 12 samples |
| A power loss after 105 copies of a snapshot, of which 21 were then empty, and `force-recover` | The other 84 were set aside, and all repositories were readable at their earlier version |
| Such a power loss, 50 purges and a catch-up | The replica alone had every last version. The copies and the purged files were removed |
| A drain, the loss of another node, its return and a new node, under load | The drained node took the replicas and gave them back |

Not tried: a saturated node, a link with a long round trip, file systems other than ext4, and page deltas on a low disk. The log's asynchronous sync was not forced.

## Mutations

- `no-journal-fsync.patch` removed the sync, but left the writeback before it, which the directory's sync then committed. Four power losses damaged 9 files and lost nothing.
  It now removes both, and two power losses left repositories damaged on every replica. That run is also the control of the first row above.
- Two mutations in `test/rules` no longer compiled, among the 194 of the files that changed since 82693f47. Both are repaired, and fail their tests.
  The default run checks only that a mutation matches the source, so it noticed neither.
- The other 20 mutations of checkpoints and repairs that were run fail their tests, and the harness catches `skip-journal-append.patch`.
