# A prune across a failover reported no removed objects

- **Found by** an independent model-run test under random faults, as a lead without a script.
- **Symptom:** A prune removed its objects and answered 200 with `removed_objects` and `removed_bytes` 0.
- **Cause:** The owner committed the collection and failed before its response. The gateway or the client repeated the request, and the next owner found no garbage. Only the first owner's memory had the counts.
- **Fix:** From cluster version 4, the commit stores the counts in the attempt log, under a nonce of the gateway or of the idempotency key. A repetition adds them to its own.
- **Cost:** One record of the attempt log for each requested collection.
- **Limit:** That log holds a shard's last 16,384 writes at most. A client that repeats an interrupted request after its record has left gets only the counts of the repetition.
- **Test:** `TestCollection_reportsItsRemovedObjectsAcrossAFailover`.
