# Relays lengthen the handshake queue of a slow node

- **Found by** repeated runs of `TestSlowSeedsServeBoundedHandshakes` at a load average above 100 on 32 cores, of which 7 of 11 failed. When all nodes first called the seeds, one seed computed up to 3,669 handshakes, against a limit of 1,400.
- **Cause:** A seed with a fifth of a core needs about 5 s for 1,000 handshakes, which was also their timeout.
  Each dial that timed out in its queue was repeated directly and through two relays. Their check passed, because the seed answered pings or their own dial was still running.
- **Fix:** The handshake of a frame connection keeps its position for 30 s. After 5 s its callers fail and relays are tried, as before.
  A relay refuses if the target's queue delay exceeds 2 s, or its own dial has taken that long. A relayed dial has 2 s in all, so it would have failed.
- **Tests:** `TestNetwork_opensNoTunnelToATargetWhoseHandshakeQueueTimesOut` and `TestNetwork_dialKeepsItsQueuePositionAndRelaysResumeAfterTheBacklog`.
  [Other loops](overload-opens-connections.md) had to go too before the storm test gained.

## What failed

In e2c74db a node reported a backlog for 2 s after a handshake had waited 300 ms, and a relay then refused. An independent model-run test cut a link to a node with such a backlog.
Its shards were unreachable across that link for all of 25 s, so the change was undone. Its threshold had refused dials that would have succeeded.

Relaying only if the caller's TCP connection did not open was rejected without a trial: a proxy or a wrong MTU lets the connection open and then drops the handshake.
