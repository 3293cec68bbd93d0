# The map of a lost recovery replaced the running one

Superseded by [banned disks](../design/banned-disks.md).

- **Found by** two independent model-run tests of forced recovery. 5c1499f did not have it.
- **Symptom:** The survivor of a `force-recover` was lost, and the older disks served again. A node returned with the map of that recovery, which spread at the next restart.
  Moved shards answered 503, no node joined, and no replica was replaced. `remove --accept-data-loss` of the survivor failed for the same reason.
- **Cause:** Nodes compare only the versions of maps. A leader [does not continue a map of a later epoch](placement-update-of-dropped-history.md#the-ignored-update-froze-the-map), and nothing ended that refusal.
- **Attempt, undone:** In 07f518d and 0ed59c7 the leader repeated its committed map in an epoch above the lost one. Each holder of shard 0 in the lost map had to
  follow this leader, have no data of the shard, or be absent and removed.
- **Why it failed:** A cached map can be outdated, and the first one of a recovery names the old holders. An independent model-run test moved the recovered history to new nodes and started those 15 s late.
  The dropped history then superseded the intact one in 4 of 4 runs, and lost acknowledged pushes in 3. That is worse than the 503. No release had it.
- **Open:** No map proves that its history has no later holders. Only the operator can know that.
- **Tests:** `TestService_discardsTheCachedMapOfALostRecovery` is the expected failure. `TestService_doesNotSupersedeARecoveredHistoryFromItsOutdatedMap` fails with the attempt.
