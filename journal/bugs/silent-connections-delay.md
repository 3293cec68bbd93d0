# Silent connections delayed every push

- **Found by** an independent model-run test of the gateway and landing fixes.
- **Symptom:** With an `RLIMIT_NOFILE` of 1,024 and 3,000 silent clients that reconnect, a push took 11 s.
- **Cause:** Each kept its descriptor for the [grace of 1 s](evicted-push-copy.md#a-copy-that-had-not-arrived), during which the node accepted no other.
- **Fix:** `TCP_DEFER_ACCEPT` has already withheld a silent connection for 1 s, which now counts as its grace. The push takes 0.04 s.
- **Test:** `TestServer_graceIncludesTheDeferredAccept`.
- **Cost:** One more system call for each connection.
- **Open:** A connection that sends an incomplete request still gets the grace. Without it, TLS clients lose their connections and direct ones get 504, which is worse than a delay. `TestServer_incompleteRequestsDoNotDelayANewOne` is expected to fail.
