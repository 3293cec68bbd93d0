# Three recorded hangs that do not reproduce

A review of the journal listed them.

- **All writes stalled for 19 s.** [Slow syncs](soak.md#a-stall-of-all-writes) reproduced that on 0b2bdf3, and their cause was fixed before 5c1499f. The original run left no evidence.
- **[128 nodes](../design/placement-protocol.md#measurements) did not regain three copies within 60 s,** on a machine with a load average of 300. A new run had 128 nodes and 512 empty shards on four cores, with a grace period of 3 s.
  After two kills of the placement leader, three copies returned in 6.6 and 6.4 s. After a third, alternating halves of the nodes were paused for 20 s, and three copies returned 7.4 s later.
- **The derivation queue has no timeout.** That is the [fix](../design/limiter.md) for clones that its timeout cut off. By reading, the wait is finite: the queue refuses arrivals that would wait 4 minutes, a hung worker is killed, and the call ends after 6 hours.
