# Link failures

## Problem

With one link between two of five nodes down, 0b2bdf3 answered 20% of the reads through one end with 503, failed 6%
of the forks through fully connected nodes, and failed every listing through either end. The router followed the
followers' hints to a leader that it could not reach.

## Options

| Option | Verdict |
| --- | --- |
| A follower forwards calls to its leader | Not built. It covers only the router: pins, chunks, spools, snapshots, placement reports and Raft would each need their own |
| A third node forwards frames | Not built. Streams need a second mechanism, the sender's identity is no longer authenticated, and a relay's queue can reorder or drop |
| A third node joins two TCP sockets, and the ends run their usual handshake through it | Chosen. No caller changes. The relay sees no plaintext, and the kernel copies the bytes |

A relayed connection is just another connection, so the stale-disk rule is untouched: Raft batches already carry
a session and a sequence number, because those of a failed connection may arrive late. The same holds when a peer
returns to the direct link, and the relayed connection stays open until its calls have ended.

## What else had to change

| Cause of delay or failure | Change |
| --- | --- |
| The watchdog ran only during calls, so a link that carried only Raft messages was never found silent | A message arms it too. Its first silent interval sends no ping, because heartbeats are 300 ms apart and pings would add to an idle cluster's traffic |
| Two nodes that dial at once have two connections. After one timed out, the peer adopted the other and waited 1.2 s again | A timeout drops both |
| Idle HTTP connections on the failed link were reused | The pool's key includes the link |
| A sender held one of its 12 chunk buffers for 15 s for each stream to the silent peer | A server closes the streams of a silent caller |
| A content response was cut off | The gateway repeats the request, checks a hash of the bytes already read, and continues |

These were found by reading the code before the first run, so none has a figure of its own.

## Dead nodes

A caller cannot tell a dead node from a failed link, so every dead node attracts relay dials. They run beside the
direct dial, and a call waits for one for at most 100 ms, so failover does not wait for them. Their interval doubles
from 250 ms to 8 s for each peer, and a node starts at most 32 a second. Only nodes with an open direct connection are
asked, so a node that is cut off from all others dials nothing. With relays, three failovers each in the fault
harness on two cores took 1.21 to 1.35 s after a kill, 1.35 to 1.41 s after a pause and 1.27 to 1.52 s after a cut-off. The cost at 1,000 nodes is computed, not measured:
a dead node causes at most 250 extra handshakes a second in the whole cluster, spread over all nodes.

## Results

On five machines at 70% load, the slowest request took 1.5 s with a link cut in both directions and 1.9 s with one
direction cut, and none failed. No node was unready.
The time is that of detecting silence. On one machine with network namespaces it was 1.2 s.
With the whole fault harness on two
cores, and its liveness check as extra load, the slowest requests of three runs took 1.4, 2.8 and 4.3 s.
