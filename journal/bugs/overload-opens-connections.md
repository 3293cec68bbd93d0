# Overload made a large cluster open connections

- **Found by** `test/storm` on four cores beside six busy loops. The restart of all nodes took 124 s, and a seed computed 1,396 handshakes against a limit of 800.
  In [earlier runs](../design/five-voters.md#limits) the leader marked up to 906 running nodes as down.
- **Cause:** Each fallback took a slow answer for a failure, and opened connections. Their handshakes made the next answers slower.

| Trigger | Reaction | Now |
|---|---|---|
| Both delegates were slow | The node called up to five voters of shard 0 | Only if the dials of both have failed, or on about 32 nodes in a round |
| A peer was slow in the discovery | The node dialed every seed, and then 16 absent members | The same rule. A successful report also cancels the dials that wait in a seed's queue |
| A delegate was slow, or lacked a node that had just joined | For a status, the leader dialed the whole section | Those nodes are `unknown` |
| Reports were late for 20 s | The nodes were marked down, so their sections dialed new delegates | More than 32 silent nodes without a verdict of a peer get six times as long |
| A goroutine waited 0.6 s for a processor after its TCP connection had opened | Relays were dialed, and after 1.5 s the connection was discarded: 1,695 times within ten seconds | The timers ask the kernel whether the socket is connected |
| A ping waited for the writer goroutine | The peer counted as silent | Such an interval does not count. Only every second silent interval sends a ping |
| A dialer waited 5 s in its own queue before its ClientHello | The server closed the connection: 1,200 times within 20 s | An accepted handshake has 30 s from its start |
| The server's last step of a handshake waited 1.2 s | The client, which was done, took it for silent | The first byte may take 5 s |
| A node had been dead for 10 s | Relays forgot it, and opened tunnels again | A relay also counts its last failed dial |
| A dial failed | Its buffer of 128 KiB went to the garbage collector, 1,000 times a second for a dead seed | It returns to the pool |

The gains were not measured separately. `overload_test.go` in `placement` and `transport` has the tests.

## Results

Each run shared its cores with busy loops, on a machine whose other load varied. The test is unchanged.

| Code | Cores, busy loops | Result |
|---|---|---|
| Before | 4, 6 | Failed in two phases, with 1,396 and 2,202 handshakes |
| The first four rows, and the [queue's fix](relays-lengthen-handshake-queue.md) | 4, 6 | Failed: 1,835 handshakes in the first calls, and a timeout in the last phase |
| Later steps | 4, 6 | Passed once |
| Later steps | 3, 8 | Three of four runs failed: a timeout and 878 handshakes in the last phase, and 1,809 in the first calls |
| All rows | 4, 6 | Two of two passed, in 75 and 77 s |
| All rows | 3, 8 | Two of three passed. **One had 352 handshakes after the loss of the loaded leader, against 300** |

## Open

With three cores and eight busy loops, the process of the 992 nodes gets 0.7 to 0.8 cores. Established connections then fall silent for 1.2 s, which presumably caused the last failure.
A longer limit would delay every failover after a pause. Failing the calls but keeping the socket would save the handshake, but output that was queued before a fault could then arrive after it. Neither was built.
