# Two tests of stalled responses could deadlock

- **Found by** repeated runs of `internal/cluster/transport` on loaded cores. Two of about 80 never ended.
- **Cause:** The test was wrong. Its proxy holds a read lock while it writes, and `startStalledResponse` takes the write lock once it has the header of an unbounded response.
  If the body filled the socket buffers first, the proxy's write blocked, because nothing read the body yet.
- **Fix:** The handler sends its header, and starts the body when the proxy is paused. The assertions and timeouts are unchanged.
- **Check:** With a sleep of 1 s before the lock, both `TestDoHTTP_endsTheHandlerOf*` tests hung without the fix, and passed with it.
