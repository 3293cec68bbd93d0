# An expired token worked for as long as it delayed a body

Two independent model-run tests found it. A request sent its head before the expiry, and then a byte every few seconds. A fetch then returned a commit that was pushed after
the expiry, and a `PATCH` was applied even after the token's revocation, whose row had expired. The check after a body covered only the token's key, and only the owner limited pushes.

**Invariant:** a request acts only if its token is valid when its body has ended, and a push within 15 minutes after that. `Call.ConfirmTokenKey` already follows every body, and now checks the expiry too.
The owner keeps its check, which covers the indexing. The check after the creation of a token stays with the key alone, because that write is already applied.

Test: `TestDelayedBody_isRefusedAfterTheExpiryOfItsTokenUnlessItIsAPush`.
