# A dead node with one connection kept shards at two copies

- **Found by** an independent model-run test of faults. 5c1499f has it too.
- **Symptom:** A node lost all peer traffic except its established connections to one node, and was marked dead. A shard that this other node led stayed at two copies, and its move did not end.
- **Cause:** The leader still heard the dead voter, so it did not demote it. Promoting the replacement required every voter to be a copy, and the dead one could make no connection to pull packs.
- **Fix:** A promotion beyond the target's size omits one voter from that check, if it is neither live nor in the target. A promotion removes nothing, and the checks of a removal and of a destruction are unchanged.
- **Test:** `TestService_ListRequiredCopies_omitsTheFailedVoterThatAPromotionReplaces`. On five nodes the shard stayed at two copies in 2 of 2 runs before the fix, and in 0 of 2 after it.
