# The batch example deleted a fork whose patch it had not collected

- **Found by** an independent model-run reading of the examples.
- **Symptom:** If the body of the diff broke, the task failed and its fork was deleted with the others.
- **Cause:** Only the wait for the response header was retried.
- **Fix:** The retry includes reading the body.
- **Test:** `TestBatchExampleCollectsLastPushAndReportsAgentWithoutResult`.
- **Cost:** None.
