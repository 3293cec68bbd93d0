# A delayed body was accepted in the millisecond of its token's expiry

**Found by** a run of the whole suite on a busy machine. `TestDelayedBody_isRefusedAfterTheExpiryOfItsTokenUnlessItIsAPush` got 200 for a fetch, just after
another request with that token had got 401.

**Cause.** Authentication refuses a token from `ExpiresAt`, but the check after the body refused it only from the next millisecond. The test failed if both requests
fell into that millisecond. My first guess was the same day's change of the cluster's time, but a single node has no range.

**Fix.** Both refuse from `ExpiresAt`. `TestCheckExpiry_refusesFromTheSameMillisecondAsAuthentication` shows it with a simulated clock.
