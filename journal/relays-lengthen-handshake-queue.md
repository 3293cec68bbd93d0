# Relays lengthened the handshake queue of a slow node

- **Found by** repeated runs of `TestSlowSeedsServeBoundedHandshakes` on shared cores. When all nodes first called the seeds, one seed computed up to 3,669 handshakes, against a limit of 1,400.
- **Cause:** The product was wrong. A seed with a fifth of a core needs about 5 s for 1,000 handshakes, which is also `handshakeTimeout`.
  Each dial that timed out in its queue was repeated directly and through two relays. Their check passed, because the seed answered pings or their own dial was still running.
  The tunnels could also exhaust the 20,000 descriptors of the test.
- **Fix:** A node answers a ping with `true` for 2 s after a handshake has waited more than 300 ms in its queue, and the relay then refuses. So does a relay whose own dial is overdue.
- **Cost:** A node behind a failed link is not reached through a new relay while it has that backlog.
- **Tests:** `TestNetwork_handleCheckTarget_*`. The storm test is unchanged. That phase failed in 6 of 11 runs before, and in 0 of 8 after, with at most 1,159 handshakes.
  The load of the machine varied between the runs, and was highest in the first six, so the comparison overstates the effect.
- **Open:** Two of those 8 runs, at a load average above 100 on 32 cores, exceeded the limit of another phase: 1,796 handshakes in the formation, and 413 after the loss of the loaded leader. Their cause was not examined.
