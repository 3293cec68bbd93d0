# A partial revocation had two audit records

**Found by** a model-run checker of recorded histories, twice in five runs. The cause was unknown.

**How it showed.** A `DELETE /v1/tokens/self` during the isolation of a node had the records `applied` and, 15 s later, `unknown`.

**Cause.** After every 504 the gateway added an `unknown` record, because it did not know whether the shard that stores the record had been among the failed ones.

**Invariant.** A revocation has at most one record, and has one if it is the first to change its token.

**Fix.** The router calls that shard separately, beside the broadcast. If it has answered, there is no further record. If it has refused, another shard stores `unknown`.
If its own outcome is unknown, the gateway repeats the call to it in the background, and its catalog discards the duplicate.

**Test.** `router.TestRevokeToken_hasOneAuditRecordAfterAPartialRevocation`.

**Cost.** In the last case, the record is lost if the shard has dropped the entry and the gateway stops before the shard answers again. A repetition of the request then stores it.
