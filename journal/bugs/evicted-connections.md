# At the connection limit, requests lost their connection instead of getting 429

- **Found by** [seed 8120](../measurements/test-results.md) of the fault harness. `overload` left 1,721 pushes with an unknown outcome.
- **Cause:** The burst had grown to 8,000 clients, and an `RLIMIT_NOFILE` of 20,000 allows 6,666 connections. For each further one, the node closed a connection that held no
  reservation: a push between its advertisement and its POST, an unread request, or a handler before its admission or its response. Git reconnects if it sees the close before it sends. The harness's client does not.
- **Fix:** An eviction ends the waits for the client and leaves the socket open. A running handler sends its own response, which is 429 if its body is incomplete. Otherwise no further
  handler starts, and the node sends 429, also before the request has arrived. The readers of a gzip header, of Git's probe and of a backup call's length now keep that status.
- **Tests:** `TestConnectionLimit_evictedRequestsGetARetryableRefusal`, and `eviction_test.go` of `httpserver`. The backup call has none.
- **Cost:** Evicted connections may exceed the limit by an eighth. Beyond that, new ones wait in the listener's backlog. Each connection allocates a channel. Speed was not measured.

`-seed 8120 -kinds overload -faults 1`, one run each:

| Nodes' `RLIMIT_NOFILE` | Fix | Pushes with an unknown outcome | All lost connections |
|---|---|---|---|
| 9,000 | Without | 996 | 6,067 |
| 9,000 | With | 0 | 0 |
| 20,000 | With | 0 | 0 |

The seed's 28 faults passed once with the fix, in 132,049 operations. Its bursts stayed at 4,000 clients, below the limit.

**TLS.** A connection that was evicted during its handshake could not receive a response. The [wait of 1 s](evicted-push-copy.md#a-copy-that-had-not-arrived) now covers the handshake too
(`TestServer_evictionRefusesAConnectionBeforeItsTLSHandshake`). Of 400 simultaneous clients with a delay of 200 ms at a limit of 100, 264 lost their connection before, and none after.

**Open:** A slower handshake still loses its connection. `TestServer_evictionRefusesATLSHandshakeAfterTheGrace` is expected to fail. The [preemption of transfers](../../docs/limits.md#connections) is unchanged, and still closes a connection.

No complete fix exists. A 429 needs a finished handshake, whose pace the client sets. With finitely many descriptors, a node must either close
unfinished handshakes or let silent ones keep every new client out. Such a client has sent no request, so it can always retry.
