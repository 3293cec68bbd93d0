# Lost and misleading responses

## Half-close and pipelining

net/http cancels a request's context at EOF, so a client that half-closed got 503 or 504. Separately, a socket
that is closed with unread input sends a reset and drops its unsent output. The fast path holds back a push's
report so that it shares a packet with the FIN, and a pipelined request destroyed it.

| Option | Result |
| --- | --- |
| Never cancel a request | Not built: a reset would no longer stop work, and a client's abort would be logged as a server error |
| Cancel at a reset or a failed write, not at EOF | Chosen. The server cannot tell a close from a half-close, so a request that its client abandons with a FIN runs until its first failed write |
| Check for unread input, then close | Not built: input can arrive after the check |
| End the output, then discard input until the client closes | Chosen, for both paths. Each closed connection costs a `shutdown`, a wake-up and a read |

Server CPU in µs per operation, before and after b744eb7, in four alternating runs on a busy machine (`session`,
3 nodes on 3 cores, plain HTTP, 1,500 operations/s for 8 s). The means differ by 2%, which is less than the drift.

| Before | 943 | 961 | 1,026 | 1,119 |
| --- | --- | --- | --- | --- |
| **After** | 966 | 1,039 | 1,039 | 1,095 |

## Panics

A `recover` in the RPC layer alone is unsafe, because requests run shared work on their own goroutines:

- The Raft executor runs on whichever goroutine finds it idle. Recovering there would leave it locked with half
  updated state, so it exits the process.
- The first writer of a repository runs its batch. Unwinding would block every later push, so the queue recovers itself.

A handler's panic is `outcome_unknown`, not `internal`: inside a shard, every other code means "not applied".

## The client

| Option | Result |
| --- | --- |
| Follow 307 and 308 only | Not built: each target would need its own check for a downgrade or another host, to save one edit of `--url` |
| Accept any 2xx whose JSON decodes | Fails for a delete, which has no body, and for `{}` |
| Require the endpoint's status, media type and `X-Request-Id` | Chosen. Released nodes already send all three |
| Guess HTTPS when `Host` differs from the listen address | Not built: it breaks plain load balancers and port mappings. The client knows its scheme and corrects `remote` |

`repo import` lists the history's objects to find LFS pointers and missing objects before it creates anything. For
django/django (413,916 objects after the size filter), listing and typing them took 4.4 s; a whole import took 25 s.
