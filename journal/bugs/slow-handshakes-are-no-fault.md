# A slow node declared its connections faulty during a repair

**Found by** the fault harness, five times ([test-results.md](../measurements/test-results.md)). To reproduce it, one of four nodes with 128 shards and 600 repositories
was started on an empty disk, and ran for only 50 ms of every 750 (SIGSTOP and SIGCONT). It refused requests with `makes no progress on its
connections` in 3 of 3 starts. Sharing one core with 12 busy loops did not cause it in three starts.

**Cause.** The probe's dials waited behind those of the repair and exceeded their 2 s, while the peers reached each other. One such round
made a fault, because its stall grew in wall-clock time until the next round had ended, whatever succeeded meanwhile.

**Fix.**

| Change | Starts with a fault |
| --- | --- |
| The stall is counted in ticks, like the others, and ends with a handshake in each direction | 2 of 4 |
| Also, a round finds no fault if a handshake has waited 300 ms in this node's own queue meanwhile | 0 of 6 |

**Tests.** `TestConnectionProbe_GetStall_endsWithAHandshakeInEachDirection` and `TestNetwork_GetHandshakeCounts_countsOnlyLongWaitsAsDelayed`.
That a round ignores delayed handshakes is shown only by the runs above.

**Cost.** A firewall rule is detected only once the node's handshake queue is short.
