# A refused fork consumes its idempotency key

- **Found by** an independent model-run test of the core, in 3 of 3 runs.
- **Symptom:** A fork gets 409 because its name exists. The same key with a free name got 409 in 9 of 12 cases, although only a success should bind a key.
- **Cause:** `reserveForkKey` stores the key in the parent's shard before the fork is decided, unless both names share a shard.
- **Open.** Removing the reservation after a refusal needs a new command, and must not race with a copy of the request that succeeds. It was not tried.
- **Test:** `TestKnownIssue_refusedForkConsumesItsIdempotencyKey`, an expected failure.
