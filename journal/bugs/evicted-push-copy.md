# The copy of an applied push got 429 at the connection limit

- **Found by** seed 4101 of the fault harness on 1fc7e55, once, during `overload`. No release had it: 5c1499f closed such connections.
- **Symptom:** A push was applied and its report was lost. Git resent it through the harness's HTTP proxy and got 429, which means that nothing was applied.
- **Cause, from the code:** The handler turns the refusal of a possible copy into 504. The [response of an evicted connection](evicted-connections.md) bypassed the handler, and is the only other 429 that a POST can get.
- **Fix:** If the head of the request has arrived, the same rule selects that response.
- **Test:** `TestEviction_reportsAnUnknownOutcomeOnlyForAPossibleCopy`.
- **Result:** An independent model-run test used real git and a proxy, with the copy waiting in the backlog. 20 of 20 copies got 429 before the fix, and 504 after it.

## The text of the 504

That test also found that the 504 quoted the refusal's "nothing was applied". `ConvertRefusal` now removes that clause.
`TestEviction_doesNotClaimThatAPossibleCopyWasNotApplied` shows it.

## A copy that had not arrived

- **Found by** the same test, with the copy in transit during the eviction.
- **Cause:** Without a complete head, the node did not know that the request was a forwarded push, and sent 429.
- **Fix:** An evicted connection waits for the head until 1 s after that wait began, and then gets 504. Counting from the eviction would let each long-idle connection delay a new one.
  After a Git or REST request without a forwarding header, the client is direct, and gets 429 at once as before. A health check does not count, since a proxy may send it on a pooled connection.
- **Tests:** `TestConnectionLimit_evictedRequestsGetARetryableRefusal`, whose partial first head now expects 504, `TestEviction_refusesAnUnreadRequestOnlyAfterADirectOne` and `TestServer_evictionWaitsForTheHeadDuringTheGrace`.
- **Result:** With real git and a delay of 0.2 s, 4 of 4 copies got 429 before the fix, and none after it. With a delay of 3 s, 4 of 4 got 504.
  `-seed 8120 -kinds overload -faults 1` passed with an `RLIMIT_NOFILE` of 6,000: evictions refused 51,719 requests with 429, and none got 504.
- **Cost:** A node accepts only 9/8 of its connection limit a second if those connections [never complete a request](silent-connections-delay.md). A direct client whose first head takes over 1 s can get 504 instead of 429.
  A proxy that adds its forwarding header to only some requests of a connection counts as a direct client after the others.
