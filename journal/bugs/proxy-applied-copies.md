# A copy of a push that reached `gitfleet proxy` was applied twice

- **Found by** the proxy's own design review, and counted by an independent model-run check of recorded histories: 10 of 11 applied copies in one run.
- **Symptom:** Behind an HTTP proxy that resends and adds no header, any client's push was applied again after its undoing, or reported as rejected.
- **Cause:** The proxy told the cluster that such a push arrives once. It only required an advertisement after the last identical push, and another
  command of the token supplied one.
- **Invariant:** The push of a Git client has the same [stamps](../design/push-stamps.md) through the proxy as on a direct connection. A URL with a stamp is a
  nonce, so git with its token in the URL or a header is exact, also across restarts of the proxy.
- **Fix:** The advertisement is redirected if the token could repeat an update. The node returns what it would keep with a direct connection, the proxy keeps
  that for the token and repository, and the push carries it back. The owner's rule is unchanged, and no heuristic was added.
- **Rejected:** Marking every push as forwarded, which limits git with a credential helper to two repetitions a day. A redirect of every first request by
  the proxy, which prints a warning for each push and breaks `credential.useHttpPath`. Remembering pushes in the proxy, which a restart forgets.
- **Cost:** What a direct client pays: a redirect for a token that could repeat an update, the owner's check, a record for each landing, and an unknown
  outcome for the loser of two identical updates with one token. That loser has the bytes of a copy. Both the proxy and the node must be upgraded.
- **What remains:** A client that posts to the first URL [returns no nonce](../design/borrowed-stamps.md#what-remains), as on a direct connection.
- **Tests:** `TestProxy_appliesNoCopyOfAPushAfterAnotherAdvertisement`, and `TestProxy_letsACredentialHelperRepeatAnUpdate` for the rejected option.
  A test that forbade the redirect through the proxy now requires it.
