# The proxy failed requests on a healthy cluster

- **Found by** independent model-run tests of the connectors, of dependency contracts and of LFS. The last two rows were in the proxy's own design notes.
- **Invariant:** A request spends its retries only on failures of its own transmissions, and no kind of request can take all of a resource that another needs.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With a full cache disk, 20 of 32 clones got 503 | Each waiter counted an interruption for each failed writer | A waiter bypasses the cache after a failed write, or after two failed writers | `TestCall_answerOffer_bypassesTheCacheAfterFailedWriters` |
| Slow downloads made every large push get 503 | Responses took the whole spool | A response is spooled only while half of it is free, and streamed otherwise | `TestRelay_leavesHalfOfTheSpoolToRequests` |
| After a node had evicted idle streams, reads got 503 and rejected writes 504 | Each dead stream counted as an interruption | gRPC refuses to send on a stream whose end it has received, so the frame goes to a new one | `TestStream_Send_replacesAnIdleStreamThatTheNodeHasEvicted` |
| An LFS upload stayed on a node without space | LFS has 429 for every retryable failure, and overload avoids no node | Read the `reason` | `TestServeLFS_avoidsANodeOnlyForItsOwnFailure` |
| 512 feeds made the proxy refuse everyone | They held all its connections | The last 32 feeds do not count toward the limit, and the 513th gets 503 | `TestProxy_servesRequestsBesideItsLimitOfFeeds` |
| A fetch of 33 KiB waited behind 32 clones | One kind of slot | A response waits a second time, at 256 KiB, and only then needs the slot of a clone | `TestProxy_servesASmallFetchWhileClonesHoldEverySlot` |

- **Rejected:** A limit of 480 feeds, which would have broken hosts that have 500. A goroutine that watches each idle stream, which every request would have to interrupt.
- **Cost:** One more round trip for a response above 256 KiB, and up to 7 MiB of further buffers. Slow readers hold transfer slots from half of the spool instead of all.
- **What remains:** An eviction that crosses a request in transit is still an interruption. The half is of `--max-spool-bytes`, so a smaller disk can still fill.
