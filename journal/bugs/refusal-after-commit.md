# A refused request was applied

**Found by** a model-run checker of recorded histories, and by an independent model-run test of tokens.

**How it showed.** A prune got 404 when its repository was deleted just after the commit, and had erased objects. A token creation got 503, "nothing was applied",
while two nodes were paused, and had an audit record afterwards.

**Cause.** Each handler had to convert the errors of its later steps itself. The collection returned that of a later read. Minting used the router's call for reads,
which reports an unanswered call as unavailable. By reading, I found the same in the last step of restoring a backup, in a `drain` or `remove` whose repetition
was refused after an unanswered try, in a `remove` that could not cache its result, and in a mint whose caller's key expired after the commit.

**Invariant.** Once the change of a request has been proposed, its only error is an unknown outcome, unless the log has rejected or dropped it.

**Fix.** Each of the three hops enforces it in one function, for every write.

| Hop | Function | What sets its flag |
|---|---|---|
| Owner | `kernel.Handle` | `CommitCommand`, for a command that a client can observe. A batch of pushes sets the flags of the writes that it applies |
| Router | `CallRepeatableWrite`, `sendWrite`, and `retryTransientErrors` for the placement map | An unanswered try |
| Gateway | `serveChange` | The router, when it has applied a write or cannot tell |

My first plan was to flag every proposal of a request. A fork or a collection commits preparatory entries and can then be refused for good reason, so those 4xx responses would all have become 504.
A push's result can be a rejection, which the router therefore does not flag.

**Tests.** `owner.TestHandle_reportsAnErrorAfterTheRequestedChangeAsUnknown`, `owner.TestCollection_hasAnUnknownOutcomeIfItsRepositoryIsDeletedAfterTheCommit`,
`router.TestPutIdempotencyRecord_ofAnAuditedRequestKeepsAnUnknownOutcome`, `gateway.TestMintToken_isNotRefusedAfterItsAuditRecordIsStored` and
`placement.TestRetryTransientErrors_doesNotHideAnUnansweredTry`.

**Cost.** Those requests get 504. Each call to an owner makes two small allocations more; I did not measure them.
