# The map of a lost recovery replaced the running one

- **Found by** two independent model-run tests of forced recovery. 5c1499f did not have it.
- **Symptom:** The survivor of a `force-recover` was lost, and the older disks served again. A node returned with the map of that recovery, which spread at the next restart.
  Moved shards answered 503, no node joined, and no replica was replaced. `remove --accept-data-loss` of the survivor failed for the same reason.
- **Cause:** Nodes compare only the versions of maps. A leader [does not continue a map of a later epoch](placement-update-of-dropped-history.md#the-ignored-update-froze-the-map), and nothing ended that refusal.
- **Fix:** The leader repeats its committed map in an epoch above the lost one, once it has evidence of the loss. Each holder of shard 0 in the lost map must
  follow this leader, answer that it has no data of the shard, or be absent and removed. No member that answers may have a newer map. A forced removal counts before it commits.
  To find such a map, and to deliver its replacement, the leader calls members that send no report or report a newer map.
  Unlike the [earlier attempts](epoch-record-admits-stale-disk.md), this changes no rule of Raft.
- **Rejected:** Replacing every later map. Two dropped disks could then redirect a recovered cluster to their history.
- **Cost:** One call of the leader every 1.2 s while a member sends no report.
- **Open:** The map stays while one of those holders is absent and not removed, because only the operator knows that it is lost.
  `TestService_discardsTheCachedMapOfALostRecoveryWhoseHolderIsAbsent` is the expected failure.
- **Tests:** `TestService_discardsTheCachedMapOfALostRecovery`, `TestService_ForceRemoveNode_removesTheLostSurvivorOfARecovery`, `TestService_CheckHistoryLost_failsWhileANodeMayHaveTheHistory`.
