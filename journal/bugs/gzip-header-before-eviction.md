# A request that stalled before its gzip header could not be evicted

- **Found by** a model-run review of [evictions](evicted-connections.md).
- **Symptom:** At the connection limit, such a push kept its connection for 60 s, and then got 400 instead of 429.
- **Cause:** `decodeBody` read the header of a push or fetch before `ReadBody` had left the reservation.
- **Fix:** The first `Read` of the body parses the header. No cost.
- **Test:** The case "gzip header" of `TestConnectionLimit_evictedRequestsGetARetryableRefusal`.
