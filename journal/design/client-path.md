# The cost between accept and the router

## Problem

After the fixes for resent pushes and for protocol v2, commit a123335 needed 1,270 to 1,285 µs for an operation at saturation,
where 679e562 needed 955 to 968. Nothing had divided that difference. Almost half of all CPU time is spent before a request
reaches the router, or in sending its response.

## What was added

The first three rows are computed from the mix. `perf` counted the system calls, on four saturated nodes.

| For each operation | 679e562 | a123335 | With one connection a push |
| --- | --- | --- | --- |
| TLS handshakes | 1.00 | 1.27 | 1.00 |
| HTTP requests | 2.6 | 3.4 | 3.4 |
| Calls to an owner | 1.6 | 2.4 | 2.4 |
| System calls | 37 | 46 | 44 |

Wrong guess: that the limiter, the stage timers and the longer tokens mattered. Together they had added about 8 µs. The
differences are the second handshake, and the request and owner call with which a v2 fetch begins. Correctness needs that request.

## Method

Identical runs on an idle 8-core virtual machine differed by up to 20%, because of its host. So two clusters of three nodes ran
**at the same time on the same five CPUs**, each with 300 sessions, client TLS and 1,000 operations/s, for 10 s. Identical builds
then differed by about 1%. An operation cost 1,400 to 1,700 µs. Cells list every run.

## Each change by itself

| Change | CPU per operation, % | Outcome |
| --- | --- | --- |
| [One connection a push](resent-pushes.md#one-connection) | -5 at saturation, -7 below it (one sequential run each) | Kept |
| A parser for simple requests, and no header map for Git responses | -2.4, -1.2 | Kept. In profiles, parsing fell from 44 to 17 µs |
| `ppoll` before `accept4`; no `getsockname` and `setsockopt` | -0.8, -0.9 | Kept. In profiles, accepting fell from 46 to 34 µs |
| ECDSA nonces by RFC 6979, which uses SHA-256 instead of SHA-512 | +0.1, -2.3 | Kept. In profiles, signing fell from 60 to 53 µs |
| Three allocations less a request, and an eighth of the heap samples | -0.6, -0.3, -0.3, +0.5, -0.9 | Kept, although that is within the error |
| No keepalive timer for `ls-refs` | -0.2, by the profile | Removed: it made the gateway import `uploadpack` |
| Answering the v2 capabilities without the owner | -2.0, -1.9 | Dropped. The gateway does not know the object format, and git shows the reason for a 404 only at this request |
| Huge pages for the node's heap | -1.6, -2.2; at saturation -1.1, -3.5 | Dropped. After `MADV_HUGEPAGE`, a page fault can wait for memory compaction, and freed memory stays resident |
| Huge pages for the program's code | -1.5, -0.4; at saturation +0.8, -1.4 | Dropped. It depends on the kernel and the file system |
| Both; also for the workers' heaps | -0.6, -3.5; -1.0, -0.8 | Dropped |
| Profile-guided compilation, from profiles of nodes and workers under this load | +1.2, -1.3, +0.4 | Dropped for the third time |
| A heap ballast of 64 MiB instead of 16 | -0.1, -2.4, -1.3 | Dropped: it lets each node grow by 96 MiB |
| Closing without waiting for the client's FIN | -0.7, +0.1, -0.7 | Dropped: a client that half-closes could lose its response |
| An epoll instance of our own for clients: raw system calls, no failed reads, no `EPOLL_CTL_DEL` | +1.8, -0.7, -1.8, -0.6; at saturation -0.1, -2.2, -0.7 | Dropped. The prototype had no timeouts either. Nested in the runtime's instance, it replaces each failed read by a second `epoll_wait` |
| Raw system calls and no failed reads, on the runtime's poller through `go:linkname` | -2.3, -1.4, -0.5, 0.0; at saturation -2.6, +0.3, -0.4 | Dropped. It also had no timeouts, and needs private functions |

The new parser accepts only a GET or POST of HTTP/1.1 whose head is whole in the buffer, in printable ASCII, without a repeated
field or one that affects framing besides `Content-Length`. net/http parses everything else, so no unusual framing is
decided by our code. A test inserts each of about 30 fragments at every position, and compares both parsers.

## Not built

| Idea | Reason |
| --- | --- |
| Return the refs with the capabilities, and answer `ls-refs` from them | Behind a proxy that pools connections, that `ls-refs` can belong to a later command, which would read stale refs |
| Answer the capabilities from a local follower | It would accept a token just after its revocation, and helps only small clusters |
| Precompute ECDSA nonces in batches | It could save about 3%. A restored machine snapshot would reuse a nonce, which reveals the key |
| Connections as coroutines of the polling goroutine | Handlers block on channels and mutexes, so one of them would stop all others |

## What is left

These are µs of an operation that costs 1,364, from a profile of four nodes at 1,500 operations/s.

| Work | µs | Whose |
| --- | --- | --- |
| X25519 twice | 130 | crypto/tls, which has no hook for it |
| The signature | 53 | crypto/ecdsa |
| The rest of the handshake | 155 | crypto/tls, and 45 in the kernel |
| Accepting, reading, writing and closing | 172 | Mostly the kernel. Each response is one write |
| Sending clones | 40 | AES-GCM and the kernel |
| Parsing, handlers, tokens and admission | 77 | Ours |

So even free handlers would save under 6%. Session tickets were already off, the server's flight is one write, and goroutines
keep their stacks.

## P-256 for clients that prefer it

Git on Debian and Ubuntu uses GnuTLS, which lists P-256 first and sends key shares for both P-256 and X25519. crypto/tls then chooses
X25519, although its P-256 is faster. A node now omits X25519 for a client whose first group is P-256. With a recorded ClientHello of git 2.39, the
server's flight took 168, 169 and 168 µs instead of 208, as medians of 5,000 alternating handshakes. That is about 3.5% of an operation.
Real git needed no HelloRetryRequest, and git 2.56 with OpenSSL still got X25519MLKEM768. **The benchmark does not show this gain,**
because its Go client cannot offer two classical key shares.
