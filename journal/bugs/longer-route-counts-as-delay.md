# A longer route counts as queue delay (open)

- **Found by** an independent model-run [check of withdrawals](../measurements/withdrawal-and-admission-check.md).
- **Symptom:** A proxy raised the round trip of one of three nodes from 2 to 50 ms, at 900 operations/s. The node was unready after 0.7 s, gave up every leadership, and still reported a delay of 49 ms
  90 s later. With 20 ms and busier peers it only gave up its leaderships. A node that had 30 ms from its start kept both. No request failed.
- **Cause:** A sample is a round trip minus `peerState.minRoundTrip`, which is the minimum since the process started. Leaderships had this fault before. Withdrawals no longer need refusals, so it now affects `/readyz`.
- **Why it is open:** The minimum of the last minutes would follow the route, but under lasting overload it would also absorb a standing queue, at a different moment on each node. Equal nodes could then
  withdraw. That needs a measurement, for which there was no time. The present behavior errs towards the nearer nodes, and affects at most a third of them.
- **Test:** `TestMonitor_knownIssueTakesALongerRouteForQueueDelay`, an expected failure. The monitor's other test simulates slowness in the same way, so a fix has to change that.
