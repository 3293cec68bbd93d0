# A stream to a node with a blocked port waited for five minutes

- **Found by** the fault harness: `-seed 8102 -faults 5 -kinds blocked-port` failed in its second fault.
- **Symptom:** A shard still had two copies two minutes after the node had been declared dead.
- **Cause:** The new replica asked that node for a database, on an idle stream connection whose packets the firewall dropped. A stream
  fails with the frame connection, but that one worked, because the faulty node had dialed it. The node had closed its streams, and
  the firewall dropped that too. Only the stall timeout of 5 minutes remained. Snapshots and REST content reads use the same streams.
- **Fix:** A stream that is older than a second pings its peer once a second on the frame connection, and fails when the peer refuses as faulty.
- **Test:** `TestDoHTTP_failsIfAFirewallHidesTheAbortByAFaultyNode`. The same seed then passed with 15 faults.
- **Cost:** One timer for each stream, and those pings. Not measured.

**Open:** if a firewall drops only the connections that one node dials to one other, neither is faulty, and such a stream still waits
(`TestDoHTTP_endsIfAFirewallBlocksOnlyTheDialsOfOnePair`). Two fixes were rejected without being built. `TCP_USER_TIMEOUT` also closes a
connection whose receiver is only slow. Ending silent streams after a failed direct dial would end healthy ones whenever handshakes are overloaded.

The database belonged to a repository that the log after the snapshot releases. The scan can run before those entries are applied, so it
logs `replacing a damaged repository database` although nothing is damaged.
