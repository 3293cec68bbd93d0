# A node that missed a rotation answered 401 to valid tokens

- **Found by** an independent model-run test of secret rotation.
- **Symptom:** A node that was paused or dead during a rotation answered its first 6 to 24 requests with tokens of the new secret with 401, and only then with 503.
- **Cause:** Only an accepted token waited for the [key lease](returning-node-accepts-retired-token.md). A refusal relied on keys that the node had not confirmed.
- **Fix:** A token of an unknown key waits for the lease too, and is then verified again. At most 32 such requests wait, and the others get 503.
- **Test:** `TestAuthority_AuthenticateToken_confirmsKeysBeforeRefusal`, `TestAuthority_AuthenticateToken_boundsWaitingRequests`, `TestSecretRotation_pausedNodeAppliesNoRequestOfExpiredToken`.
- **Cost:** On a node without a lease, a wrong token gets 503 after up to 10 s instead of 401, also for the status.
