# A merge that raced with a prune was not repeated

- **Found by** an independent model-run test of merges and collection.
- **Symptom:** 42 of 200 merges beside a prune got a final 409, "missing necessary objects".
- **Cause:** The gateway matched only one of the three texts with which an actor reports a removed object, and its test used that text for a rejected ref too.
- **Fix:** The actor and the gateway share the constants, and the gateway repeats the merge after each.
- **Test:** `TestRESTWrites_startAgainIfACollectionRemovedAnObjectThatTheyOmitted`.
- **Cost:** None.
