# Relays lengthen the handshake queue of a slow node

- **Open. Found by** repeated runs of `TestSlowSeedsServeBoundedHandshakes` at a load average above 100 on 32 cores, of which 7 of 11 failed. When all nodes first called the seeds, one seed computed up to 3,669 handshakes, against a limit of 1,400.
- **Cause:** A seed with a fifth of a core needs about 5 s for 1,000 handshakes, which is also `handshakeTimeout`.
  Each dial that times out in its queue is repeated directly and through two relays. Their check passes, because the seed answers pings or their own dial is still running.
  The tunnels can also exhaust the 20,000 descriptors of the test.
- **Test:** `TestNetwork_opensNoTunnelToATargetWhoseHandshakeQueueTimesOut` is expected to fail. It blocks the queue and repeats the dial until a relay opens a tunnel.
  Its predecessor asserted a detail of the undone fix, raced with a timeout, and passed with either result. The storm test is unchanged, and needs cores that are not overloaded.

## The fix that was undone

In e2c74db a node reported a backlog for 2 s after a handshake had waited 300 ms, and a relay then refused. So did a relay whose own dial was overdue.
That phase of the storm test then failed in none of 9 runs, at a lower load, and two runs exceeded the limits of other phases for a cause that was not examined.

An independent model-run test then cut a link to a node with such a backlog. Its shards were unreachable across that link for all of 25 s, where the earlier build failed none of 164 requests.
An outage is worse than surplus handshakes. Refusing only a caller whose own TCP connection had opened might avoid it, but was not tried.
