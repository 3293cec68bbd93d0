# A prune across a failover reported no removed objects

- **Found by** an independent model-run test under random faults, as a lead without a script.
- **Symptom:** A prune removed its objects and answered 200 with `removed_objects` and `removed_bytes` 0.
- **Cause:** The owner committed the collection and failed before its response. The gateway or the client repeated the request, and the next owner found no garbage. Only the first owner's memory had the counts.
- **Fix:** From cluster version 4, the commit stores the counts in an idempotency record, under a nonce of the gateway or of the idempotency key. A repetition adds them to its own.
  The first version used the attempt log, which forgot them after 12 hours or at most 16,384 writes.
- **Cost:** One catalog row for 24 hours for each requested collection that commits.
- **Tests:** `TestCollection_reportsItsRemovedObjectsAcrossAFailover` and `TestGetCollectionResult_lastsAsLongAsAnIdempotencyKey`.
