# A stream to a node with a blocked port waited for five minutes

- **Found by** the fault harness: `-seed 8102 -faults 5 -kinds blocked-port` failed in its second fault.
- **Symptom:** A shard still had two copies two minutes after the node had been declared dead.
- **Cause:** The new replica asked that node for a database, on an idle stream connection whose packets the firewall dropped. A stream
  fails with the frame connection, but that one worked, because the faulty node had dialed it. The node had closed its streams, and
  the firewall dropped that too. Only the stall timeout of 5 minutes remained. Snapshots and REST content reads use the same streams.
- **Fix:** A stream that is older than a second pings its peer once a second on the frame connection, and fails when the peer refuses as faulty.
- **Test:** `TestDoHTTP_failsIfAFirewallHidesTheAbortByAFaultyNode`. The same seed then passed with 15 faults.
- **Cost:** One timer for each stream, and those pings. Not measured.

If a firewall drops only the connections that one node dials to one other, neither is faulty. So both ends of a stream connection also watch TCP:
keepalive probes end an idle one after 7 s, and a check of `TCP_INFO` one with unacknowledged output after 9 s. `TCP_USER_TIMEOUT` would also close a
connection whose receiver is only slow. Behind nftables, an archive had no answer after 45 s, and now arrives through a relay after 10 s.
That costs each such connection a system call a second, and a probe every 2 s while it is idle.
`TestDoHTTP_endsIfAFirewallBlocksOnlyTheDialsOfOnePair` now drops packets. It had paused a proxy, whose kernel still acknowledges them.

For such a proxy, the caller also asks for the byte counts of the connection's other end with each ping. It closes the connection after 8 polls at which bytes were in transit,
their receiver had nothing unread, and none had arrived. A shorter stall timeout would also end slow handlers, and a test dial would miss the stall of a single connection.
That costs a second call each second for a stream that is older than a second. A peer of an earlier release refuses the call, and keeps the 5 minutes.
Tests: `TestDoHTTP_endsIfAProxyStopsForwardingOnlyTheDialsOfOnePair`, `TestDoHTTP_keepsTheStreamsOfSlowHandlersAndReaders`.

An independent model-run test of that fix found that only the caller's end closed. The owner's handler stayed in `Write` and held its worker, so two stalls blocked all large archives of a 2-CPU node.
The caller now also resets the other end, with a call on the frame connection. Test: `TestDoHTTP_endsTheHandlerOfAStalledResponse`.
A caller that canceled before it detected the stall sent no such call. The owner does not have to poll for that: one second after any unfinished request, the caller
resets the other end if its own is closed. The delay lets `net/http` close the connection or reuse it. That costs a timer and at most one call for each unfinished request.
Test: `TestDoHTTP_endsTheHandlerOfAResponseThatIsClosedBeforeItsStallIsDetected`.

The database belonged to a repository that the log after the snapshot releases. The scan can run before those entries are applied, so it
logs `replacing a damaged repository database` although nothing is damaged.
