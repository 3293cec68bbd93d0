# An expired token could finish a push for hours

- **Found by** a model-run review of the manual.
- **Symptom:** A client that sent its pack slowly changed a ref long after its token had expired.
- **Cause:** Only the gateway checked the expiry, at the start of the request.
- **Fix:** The owner refuses a push whose upload ends more than 15 minutes after the expiry. A majority's clocks must agree. Refusing at the expiry itself was rejected: the released manual lets a begun push complete, and an agent would lose its last work.
- **Tests:** `TestPush_completesOnlyWithinTheGracePeriodOfItsExpiredToken`. The earlier expected failure required a refusal at the expiry, and is now `TestPreparedPush_completesJustAfterTheExpiryOfItsToken`.
- **Cost:** 11 bytes in each call to an owner. A long upload needs a token that lasts almost as long.
