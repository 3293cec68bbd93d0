# The response to a mint omitted the default `max_forks`

- **Found by** [an independent model-run check](../measurements/read-confirmation-check.md) of [that default](write-token-multiplies-quota.md), before its release.
- **Symptom:** A `write` token of a repository with `max_bytes` came without `max_forks`, like an unlimited one. Its 17th fork got 403.
- **Cause:** The response repeated the request's value, which was the token's until minted tokens got a default.
- **Invariant:** The `max_forks` of a minted token's response is the one in the token, also in a replay.
- **Fix:** The response takes it from the claims. **Cost:** none.
- **Test:** `TestMintToken_reportsTheMaxForksOfTheToken`.
