# The proxy refused a push whose token expired during its upload

- **Found by** an independent model-run check of recorded histories.
- **Symptom:** Git got 401 after uploading 6 MB to the proxy, with a token that expired meanwhile. A node accepted the same push.
- **Cause:** The proxy spools a body before any node sees its token. A repetition, a resolution and an LFS upload were authenticated late too.
- **Invariant:** An expired token is accepted only for a push or an upload that a node has seen while the token was valid, and only for the grace period.
- **Fix:** If such a request has run for 50 ms, the proxy sends its head to any node, which returns a ticket: an HMAC of the token and the URL.
  Every later transmission carries it. It waives only the token's own expiry. The key's expiry, the permissions and the revocation are checked as before.
- **Rejected:** A time that the proxy states, because it has no credentials. A ticket with the advertisement, which costs no request, but would admit a
  POST that starts after the expiry. Streaming the first transmission, which would leave repetitions and resolutions unfixed.
- **Cost:** One small exchange for each slow push. A token that expires within those 50 ms, or during a failover of that exchange, still gets 401. Nodes of
  release 0.5 issue no tickets. A client that speaks the tunnel's protocol can reuse a ticket for several pushes within the grace period, as it
  can by opening several requests to a node before the expiry.
- **Tests:** `TestProxy_finishesAnUploadThatBeganBeforeItsTokenExpired` and `TestAuthority_AuthenticateToken_waivesOnlyTheExpiryForAPushTicket`.
