# Transport between nodes and workers

## Problem

A small push or fetch has about 400 µs of CPU for the whole cluster and makes several
calls. A standalone experiment put a gRPC call at 60 µs under load, and a bare batched
frame (no TLS, cancellation or flow control) at 5.6 µs. A call to a paused or partitioned
node must also fail in about a second, although a healthy call can take minutes.

## Design

| Choice | Reason |
| --- | --- |
| Callers encode into one queue; one goroutine writes it | One system call per batch, and no caller blocks on the socket |
| A node sends on a connection that its peer opened, if there is one | Requests, responses and Raft messages share batches |
| TLS records are collected beneath `crypto/tls` | The library otherwise makes one system call per 16 KB |
| Frame buffers are pooled and held only while they contain data | An idle connection has two parked goroutines, its TLS state and no timer |
| Handlers run on a stack of reused goroutines | Their stacks have already grown |
| Bulk data is HTTP/1.1 on other connections, selected by ALPN | A large transfer never queues ahead of a heartbeat |
| The authority's key is derived from the secret; certificates name the node and are checked at a fixed time | Nothing to distribute or renew, and clock jumps have no effect |

Only the yield below was measured by itself.

## Measurements

`go test -run '^$' -bench Call -cpu 1 ./internal/cluster/transport`: 128-byte echo over TLS on
loopback, both ends in one process, on a shared 32-vCPU KVM guest (AMD EPYC). With one
thread, the time per call is the CPU of both ends. Ranges of three alternating runs, in µs:

| Concurrent callers | 1 | 8 | 64 |
| --- | --- | --- | --- |
| Writer flushes at once | 26-31 | 21-23 | 15-21 |
| Writer yields once first (kept) | 25-34 | 6.7-8.0 | 3.8-4.3 |

Go runs a woken goroutine next, so without the yield the writer flushes after almost every
frame and the queue batches nothing.

With four threads the same loads take 56-80, 27-30 and 16-17 µs of CPU per call, which
misses the 6 µs target. The profile shows system calls (29%), lock contention and thread
wake-ups. A call is cheap only when the process has no idle threads.

## Failure detection

A deadline per call needs a timer per call and cannot tell a slow handler from a dead
node. Instead each connection has a 200 ms timer that runs only while calls or streams are
outstanding. A silent tick sends a ping, and six in a row close the connection.

- Ticks are counted, not time, so a pause of the local process is one tick.
- Unread bytes in the socket count as an answer: the local reader is the slow one.
- A late answer raises the limit, to at most 11 ticks, for the next 150 ticks. A peer that
  stalls for 1.2 s without warning is indistinguishable from a paused one, and fails.
- A refused dial is repeated at most every 50 ms. After a timeout, callers wait only for
  the first 100 ms of each dial.
- `TCP_USER_TIMEOUT` (3 s) replaces a connection that carries only one-way messages into a
  partition, where retransmission backoff would otherwise outlast the partition. The timer has since taken that
  over, and the option is 30 s, because it [closed the connections of slow readers](../bugs/slow-reader-disconnected.md).
- Worker connections have no timer, because a worker's exit closes them.

## Handlers on the reader's goroutine

An owner answers nearly every advertisement and fetch from memory. Passing each to a goroutine, and from there to Raft's executor and back, cost
about as much as the answer. But the same handlers sometimes wait for a read round, the limiter, the catalog's store or a worker, and a waiting reader
would delay every other call and all Raft messages from that node.

| Option | Outcome |
| --- | --- |
| A second, non-blocking version of each handler, and the ordinary one if it fails | Not built. It repeats the checks, and charges the limiter twice |
| A timer that starts another reader | Not built. Arming it wakes a thread, and others wait until it fires |
| **The handler's context starts another reader when `Done` is first called** | Chosen. Every wait that can be canceled calls that first, so the handlers are unchanged |

Three waits need an explicit call: a contended catalog lock or a read of its store, the start of a worker call, and the first request of a recovery epoch. Raft
publishes its term, voters and commit index, so a term report is checked without the executor. In the fleet scenario with 500 sessions, 0.3% of these
calls pass the connection on. The change [saves about 4% at half load and 2% at saturation](thread-count.md#switching-variants-in-one-cluster).

A shard with any revocation read its store for every token that was not revoked. The row cache now also records that absence. The scenario has no
revocations, so this was not timed.
