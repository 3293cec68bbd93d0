# The manual promised 409 for a key that is reused on another repository

**Found by** a model-run checker of recorded histories, and by an independent model-run test of tokens.

**How it showed.** A `DELETE` with the `Idempotency-Key` of a `PATCH` of another repository was applied.

**Cause.** A key is stored in the shard of its repository. Release 0.4 promised 409 for another request "on that repository", and the rewritten manual lost those words.

**Correction.** The words are back. The server has not changed, so this is no fix. A key that is unique in the cluster would cost each keyed write a log entry in a second shard.

**Test.** `product.TestIdempotencyKey_refusesEveryOtherRequestOnItsRepository` checks the promise for each pair of eight kinds of request.
