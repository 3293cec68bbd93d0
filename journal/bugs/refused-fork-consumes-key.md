# A refused fork consumes its idempotency key

- **Found by** an independent model-run test of the core, in 3 of 3 runs.
- **Symptom:** A fork gets 409 because its name exists. The same key with a free name got 409 in 9 of 12 cases, although only a success should bind a key.
- **Cause:** `reserveForkKey` stores the key in the parent's shard before the fork is decided, unless both names share a shard.
- **Invariant:** A key stays bound while any copy of its request may succeed, and the refusal of its only copy frees it.
- **Fix:** From cluster version 6, a reservation has a nonce, and a refusal releases it. A second copy that finds the reservation makes it permanent. The release also removes the expiry row, which would otherwise end a later record of the key early.
- **Rejected:** Binding the key after the success. Two different concurrent requests would both be applied.
- **Cost:** A refused fork with a key takes one more log entry. A success takes as many as before.
- **Limit:** The key stays bound if copies overlap, if one had an unknown outcome, or if the parent's shard is unavailable for 3 s or the node crashes before the release. The same request still works then.
- **Tests:** `TestFork_bindsItsIdempotencyKeyOnlyIfItSucceeds`, `TestReserveKey_bindsAKeyWhileACopyOfItsRequestMaySucceed` and `TestReserveKey_leavesNoExpiryAfterARelease`.
