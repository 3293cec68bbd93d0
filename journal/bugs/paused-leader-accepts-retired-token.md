# A paused placement leader accepted a retired admin token

- **Found by** an independent model-run test of secret rotation, which paused the placement leader during a rotation with `--overlap 0s`.
- **Symptom:** For about 1 s after it resumed, the node accepted the old admin token. In each of 6 rounds it created about 100 repositories, and minted as many lasting tokens.
- **Cause:** The node still believed that it led, so it answered its own report from its outdated map. That began its [key lease](returning-node-accepts-retired-token.md).
- **Fix:** A leader without a key lease confirms its term with a quorum before it answers a report. The token then worked in 0 of 12 rounds.
- **Elsewhere:** The lookup of an `Idempotency-Key`, and the refusals of a drain or a removal, also came from the map of an unconfirmed term. They now always confirm it.
  The status does not, because any node may answer it from a cached map. A leader of release 5c1499f confirms nothing.
- **Cost:** One ReadIndex round for each such administrative call, and for each report while the leader has no lease. A running cluster sends no more messages.
- **Test:** `TestService_answersNothingFromTheMapOfAnUnconfirmedTerm`.
