# A dropped cursor beyond the last write got 400

- **Found by** an independent model-run test of `force-recover`.
- **Symptom:** The cursor of a dropped write got 409 only once the repository had as many writes again, and 400 until then.
- **Cause:** A sequence number above the record's counted as a syntax error.
- **Invariant:** Every cursor that was issued for a dropped write gets 409.
- **Fix:** The record comes from a linearizable read, so only a recovery puts an issued cursor beyond it. Asking the placement map whether the shard was recovered was rejected, because a node's map can lag.
- **Test:** `TestForceRecover_reportsADroppedCursorBeyondTheLastWrite`. **Cost:** A made-up cursor of that form gets 409 too.
