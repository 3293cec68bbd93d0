# Silent connections delayed every push

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** With an `RLIMIT_NOFILE` of 1,024 and 3,000 silent clients that reconnect, a push took 11 s.
- **Cause:** Each kept its descriptor for the [grace of 1 s](evicted-push-copy.md#a-copy-that-had-not-arrived), during which the node accepted no other.
- **Fix:** `TCP_DEFER_ACCEPT` has already withheld a silent connection for 1 s, which now counts as its grace. The push takes 0.04 s.
- **Test:** `TestServer_graceIncludesTheDeferredAccept`.
- **Cost:** One more system call for each connection.

## Connections that send one byte

- **Symptom:** Beside `idle-connections` of `bench neighbours`, the p99 of the sessions rose 59 times, to 1 s.
- **Cause:** One byte ends the deferred accept, and earned the whole grace. The node accepted 7,500 such connections a second, and all others waited behind them.
- **Fix:** The grace covers a round trip, and a client needs none for its first message. A connection whose first TLS record or request head is incomplete when it is accepted gets 10 ms.
- **Rejected:** No grace at all loses the TLS handshakes of distant clients. Closing such a connection at once loses a client whose two packets arrive apart, although thousands of others are older.
- **Tests:** `TestServer_incompleteRequestsDoNotDelayANewOne`, which had been expected to fail, and `TestServer_completeClientHelloGetsTheWholeGrace`.
- **Open:** A client that stops after a whole ClientHello, or after a forwarded request, still gets the grace. A node cannot tell it from a distant one. `TestServer_idleForwardedConnectionsDoNotDelayANewOne` is expected to fail.
- **The benchmark still misses its target.** In one run after the fix, with a window of 8 s, the p99 was 795 ms against 23. About 20,000 connections arrive at once, and share the kernel's queue of
  4,096 with all other clients. On three busy vCPUs, that queue reached 1,938 and the p99 344 ms. An overflow would explain the higher figure, since a client repeats its SYN after 1 s, but was not counted in that run.
  Untried: keeping incomplete connections as bare descriptors, without a goroutine, so that the node empties the queue faster.
