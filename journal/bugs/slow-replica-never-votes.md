# Under steady large pushes, a replica with a slow disk never became a voter

- **Found by** an independent model-run test of slow disks. Release 5c1499f has it too.
- **Symptom:** One node syncs in 300 ms, the others in 10 ms, and a shard receives 20 to 30 pushes of 1.2 MB a second. A repair, a drain and the readiness after a restart had not ended after 45 s, and the shard stayed at two voters. Nothing was lost.
- **Cause:** A pack is published once two members hold it, so the slow replica always lacks the newest. Each check took one sample of `Status.Complete`, which requires every extent that the replica's own log has published, and failed at once.
- **Fix:** A replica that lacks only extents that it is copying reports `CompleteIndex`: the lowest log index that opened the stage of one of them. A check waits up to 3 s for that index to reach the leader's applied index at the start of the check. `GuardMembership` then blocks publication, and waits up to 3 s for `Complete`. Readiness compares `CompleteIndex` with the replica's applied index at a probe of the last 15 s.
- **Result:** The repair ended after 14 s, the drain after 13 s and the restart after 11 s, in one run each. No push failed, and the slowest took 1.6 s.
- **Cost:** A removal, or the promotion of a fourth voter, can block the shard's large pushes for 4 s instead of 1 s. A step that waits delays the shard's next step.
- **Tests:** `TestMembership_changesWhileAReplicaCopiesTheNewestExtents`, `TestMembership_neitherChangesNorBlocksPushesWhileAnEarlierExtentIsMissing`, `TestStore_GetCopyProgress_precedesEveryMissingExtent`, `TestService_HasCopiedExtents_requiresOnlyTheExtentsOfARecentSample`.

## Why it is safe

- An extent is published after its stage is opened. So a replica that has applied entry X, with a `CompleteIndex` of at least X, holds every extent that was published up to X and has not been dropped. A file that is damaged or not yet synced lowers the index like a missing one. A missing database, an unfinished scan, a stalled copy, a full disk or an earlier release gives 0, and the check then fails at once, as before.
- The last check of `GuardMembership` is the former one: under the lock, one round of reports must be `Complete` at the leader's current applied index. `CompleteIndex` decides only whether to repeat that round.
- `CheckPromotion`, `CheckRedundant` and the release of an ancestor never blocked publication, and accepted a replica that had applied only X. So they proved nothing about a later extent, which includes the result of a later compaction. Such an extent is on two members when it is published, and a replica that has left is not one of them.
- `GuardMembership` takes the lock only after the same check has passed without it. A dead, paused, failing or lagging replica therefore blocks no push, unless it fails between the two checks. Before, a paused one blocked them for 1 s in each attempt.
- No rule about stored data depends on readiness. It used to require the extents up to the applied index at some probe, and still does, but that probe can now be 15 s old.

## Open

- **`under_replicated_shards` counts packs that are being copied.** On healthy nodes it was 0 in 66 of 133 samples at 20 large pushes a second, and in 7 of 75 at 43. Each sample is true: an acknowledged pack is on two nodes at that moment. Ignoring recent packs would weaken the promise that 0 tolerates a second loss. Keeping it needs a second observation of the cluster after the copies have ended, which delays every status by seconds under load. Neither was built. `TestReplicaState_IsFullCopy_ignoresAnExtentThatFollowsTheLeadersReport` is expected to fail.
- A replica that needs over 3 s for each pack still depends on a gap between pushes, and so does readiness with probes over 15 s apart. Leadership still moves only to a complete replica.
