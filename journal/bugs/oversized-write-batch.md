# Valid concurrent writes got 413

**Found by** an independent model-run test of large commits. Two valid REST commits got `log entry of 32707530 bytes exceeds the limit`.

**Cause.** A batch is cut by the size of its requests, but its entry also holds idempotency records and the objects that landings create.

**Fix.** When a batch fails with a size limit, nothing was applied, so each of its writes is decided again alone. Counting the
idempotency records would have missed the landings, whose size only the actor knows.

**Test.** `TestWriteQueues_repeatsWritesOfAnOversizedBatchAlone`.

**Cost.** The writes of such a batch are prepared twice.
