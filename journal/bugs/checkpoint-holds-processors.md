# A checkpoint's syncs made gateways refuse requests at half load

- **Found by** an independent model-run test of limits: 4,925 to 6,047 refusals in three runs, after one namespace had created 50,000 forks.
- **Cause:** Each `fdatasync` kept a Go processor, and a checkpoint added writers until they had all of them. The limiter took the scheduling delay for saturation.
- **Invariant:** Calls that wait for a disk leave the processors of requests to requests.
- **Fix:** [Spare processors](../design/spare-processors.md) for every blocking call, and [batches that yield](../design/batched-checkpoints.md).
- **Tests:** `TestRunBlockingCall_leavesProcessorsForRequestsAboveTheLimit`, `TestAppendEffects_isABlockingCall`, `TestBatchSchedule_spreadsBatchesEvenlyIfTheLimiterGrantsNothing`,
  `TestCheckpoint_keepsTheLogUnlessEveryJournalOfItsBatchesIsDurable`.
- **Cost:** A node can run more threads than `--cpus` while such calls last. The design files have the measurements.
- **Wrong guess:** that checkpoints caused all stalls of that scenario. Afterwards the worst seconds were garbage collections that had begun on one thread and marked for 1 to 3 s.
- **A mistake in the first fix:** The governor published its new count before `GOMAXPROCS` had returned. During such a collection, the log then synced synchronously on the only processor.
