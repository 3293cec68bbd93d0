# The copy of an applied push got 429 at the connection limit

- **Found by** seed 4101 of the fault harness on 1fc7e55, once, during `overload`. No release had it: 5c1499f closed such connections.
- **Symptom:** A push was applied and its report was lost. Git resent it through the harness's HTTP proxy and got 429, which means that nothing was applied.
- **Cause, from the code:** The handler turns the refusal of a possible copy into 504. The [response of an evicted connection](evicted-connections.md) bypassed the handler, and is the only other 429 that a POST can get.
- **Fix:** If the head of the request has arrived, the same rule selects that response.
- **Test:** `TestEviction_reportsAnUnknownOutcomeOnlyForAPossibleCopy`.
- **Result:** An independent model-run test used real git and a proxy, with the copy waiting in the backlog. 20 of 20 copies got 429 before the fix, and 504 after it.
- **Open:** That test also found that the text of the 504 quotes the refusal's "nothing was applied". `TestEviction_doesNotClaimThatAPossibleCopyWasNotApplied` is the expected failure.
- **Open:** Without a complete head, the node does not know that the request is a forwarded push, and still sends 429. `TestConnectionLimit_evictedRequestsGetARetryableRefusal` has the expected failure.
  Closing those connections would bring back the unknown outcomes of direct clients. A short wait for the head has not been tried.
