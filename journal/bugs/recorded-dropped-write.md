# A REST write that a forced recovery had dropped was recorded as a success

- **Found by** the fault harness: `-seed 8103 -faults 8 -kinds force-recover` violated *single winner* and *linearizability*.
- **Symptom:** A commit got 201 after the recovery, although another push had replaced the same value there. The commit was absent.
- **Cause:** After a push with an `Idempotency-Key`, the gateway reads the key's record. The owner was lost between the two calls, so the
  recovered shard answered, without the push or its record. The gateway took that for a push that changes no ref, and recorded its
  success for 24 hours. dc2f862 added that step, so no release has the bug.
- **Fix:** Only a push whose old and new values are equal is recorded so. Any other gets 504, and its repetition is decided on the recovered history.
  Commits, merges and ref changes share this code.
- **Test:** `TestPushOnce_recordsNoSuccessForADroppedPush`.
- **Cost:** None.
